package custody.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines of UTF-8. Unlike BufferedReader it refuses an endless one, and knows which is bad.
 */
final class BoundedLines {
  private static final int MAX_BYTES = 64 << 10;

  private final InputStream in;
  private final byte[] buffer = new byte[MAX_BYTES];
  private int start;
  private int end;
  private long number;

  BoundedLines(InputStream in) {
    this.in = in;
  }

  /** The next line without its newline, or null at the end. */
  @Nullable String next() throws IOException {
    number++;
    int newline = findNewline();
    if (newline == end) {
      System.arraycopy(buffer, start, buffer, 0, end - start);
      end -= start;
      start = 0;
      end += in.readNBytes(buffer, end, MAX_BYTES - end);
      newline = findNewline();
    }
    if (newline == MAX_BYTES) {
      throw new LineageException("the line is longer than 64 KiB");
    }
    if (start == end) {
      return null;
    }
    var line = ByteBuffer.wrap(buffer, start, newline - start);
    start = Math.min(newline + 1, end);
    try {
      return UTF_8.newDecoder().decode(line).toString();
    } catch (CharacterCodingException e) {
      throw new LineageException("the line is not UTF-8", e);
    }
  }

  /** Of the line last asked for, from 1. */
  long number() {
    return number;
  }

  private int findNewline() {
    int at = start;
    while (at < end && buffer[at] != '\n') {
      at++;
    }
    return at;
  }
}

package custody.core.zone;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.Arrays;

/**
 * Encodes a message field by field, for the few that a drain makes for every job: building one
 * first costs three times as much. Given fields in order, it writes what the message would.
 */
final class Fields {
  private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

  private final byte[] bytes;
  private final CodedOutputStream out;

  /** Has room for so many characters of text, and so many bytes of all else. */
  Fields(int chars, int otherBytes) {
    bytes = new byte[MAX_UTF8_BYTES_PER_CHAR * chars + otherBytes];
    out = CodedOutputStream.newInstance(bytes);
  }

  Fields number(int field, long value) {
    try {
      if (value != 0) {
        out.writeUInt64(field, value);
      }
      return this;
    } catch (IOException e) {
      throw tooLong(e);
    }
  }

  Fields text(int field, String value) {
    try {
      if (!value.isEmpty()) {
        out.writeString(field, value);
      }
      return this;
    } catch (IOException e) {
      throw tooLong(e);
    }
  }

  Fields bytes(int field, byte[] array, int from, int length) {
    try {
      if (length > 0) {
        out.writeByteArray(field, array, from, length);
      }
      return this;
    } catch (IOException e) {
      throw tooLong(e);
    }
  }

  Fields message(int field, Fields inner) {
    return bytes(field, inner.bytes, 0, inner.size());
  }

  int size() {
    return out.getTotalBytesWritten();
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size());
  }

  ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(toByteArray());
  }

  private static IllegalStateException tooLong(IOException cause) {
    return new IllegalStateException("a message is longer than was allowed for", cause);
  }
}

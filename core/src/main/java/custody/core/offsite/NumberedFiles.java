package custody.core.offsite;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Names and encodes the log's files. Each is one message in gzip, which has a checksum. */
record NumberedFiles(Storage storage) {
  static final String SUFFIX = ".pb.gz";

  private static final Pattern NUMBERED = Pattern.compile("[0-9]{16}(\\.pb\\.gz)?");
  private static final int BUFFER_BYTES = 64 << 10;

  /** Padded, so that names sort as their numbers do. */
  static String digits(long number) {
    return String.format(Locale.ROOT, "%016d", number);
  }

  /** The numbers of a folder's files and folders, in order. Other names are passed over. */
  List<Long> numbersIn(String folder) throws IOException {
    return storage.list(folder).stream()
        .filter(NUMBERED.asMatchPredicate())
        .map(name -> Long.valueOf(name.replace(SUFFIX, "")))
        .toList();
  }

  boolean create(String name, MessageLite message) throws IOException {
    ByteString.Output packed = ByteString.newOutput();
    try (var gzip = new QuickGzip(packed)) {
      gzip.write(message.toByteArray());
    }
    return storage.create(name, packed.toByteString());
  }

  <V extends MessageLite> @Nullable V find(String name, Parser<V> parser) throws IOException {
    ByteString packed = storage.read(name);
    if (packed == null) {
      return null;
    }
    try (var gzip = new GZIPInputStream(packed.newInput(), BUFFER_BYTES)) {
      return parser.parseFrom(gzip);
    } catch (IOException e) {
      throw new BadFile(name, "is damaged (" + e.getMessage() + ")", e);
    }
  }

  <V extends MessageLite> V read(String name, Parser<V> parser) throws IOException {
    V message = find(name, parser);
    if (message == null) {
      throw BadFile.missing(name);
    }
    return message;
  }

  /** Much of the log is hashes, which no higher level shrinks. */
  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}

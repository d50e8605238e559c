package custody.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads sorted rows. */
public interface RowReader {
  /** Rows that any thread may read. */
  interface Shared {
    /** The rows stand still, between two entries, until the function returns. */
    <T> T read(Function<RowReader, T> reading);

    /** Visits every row of a copy of them, in order. It may take hours, and blocks no reader. */
    void copyTo(BiConsumer<byte[], byte[]> visitor) throws IOException;
  }

  <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser);

  /** Reads a row of {@link Database#LARGE_VALUES}. */
  @Nullable ByteString getLarge(ByteString key);

  /**
   * Visits in order the rows whose key has the prefix and is not below {@code from}, until the
   * visitor returns false.
   */
  <V extends MessageLite> void scan(
      ByteString prefix, ByteString from, Parser<V> parser, BiPredicate<ByteString, V> visitor);
}

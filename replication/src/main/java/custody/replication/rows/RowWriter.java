package custody.replication.rows;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Takes the writes of one batch. */
interface RowWriter {
  /** A null value deletes the row. */
  void accept(byte[] key, byte @Nullable [] value);

  /** The same for a value that should not be copied. */
  default void acceptLarge(byte[] key, ByteString value) {
    accept(key, value.toByteArray());
  }
}

package custody.replication.raft;

import com.google.protobuf.ByteString;
import custody.replication.proto.LogRecord;
import java.util.Map;

/**
 * What one start of a replica replicates in a {@link World}. Raft's own tests replicate nothing. No
 * method may call back into Raft before it returns.
 */
public interface Application {
  /** Drops what it has in memory, and starts from these rows. */
  default void load(Map<ByteString, ByteString> rows) {}

  /** A copy of its rows. */
  default Map<ByteString, ByteString> rows() {
    return Map.of();
  }

  default void apply(LogRecord record) {}

  default void onLeading(long term) {}

  default void onDeposed() {}

  /** See {@link RaftHost#condemns}. */
  default boolean condemns(ByteString command) {
    return false;
  }
}

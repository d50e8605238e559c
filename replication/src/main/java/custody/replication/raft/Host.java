package custody.replication.raft;

import com.google.protobuf.ByteString;
import custody.replication.proto.Member;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What Raft needs from the state machine's side. Calls take effect in order, on the loop. */
public interface Host {
  void apply(long index, int bytes, Supplier<ByteString> command);

  /** Passes over an entry that is Raft's own. */
  void skip(long index);

  void lead(long term);

  void depose();

  /** Completes with an index up to which the rows are durable, covering every earlier call. */
  CompletableFuture<Long> flush();

  long appliedIndex();

  /** Begins to replace the rows with a copy of the source's, unless that is under way. */
  void fetchRows(Member source);
}

package custody.server;

import static java.util.Objects.requireNonNull;

import custody.api.Federation;
import custody.core.Committed;
import custody.core.Host;
import custody.core.Leader;
import custody.core.Store;
import custody.core.Trust;
import custody.core.sink.Shard;
import custody.core.sink.SinkLeader;
import custody.core.sink.SinkState;
import custody.core.sink.StoredLedger;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The sink, with its ledger in its own replicated rows. */
final class SinkMachine implements Machine {
  private final Shard shard;
  private final Federation federation;
  private final long cacheBytes;
  private @Nullable SinkState state;

  SinkMachine(Shard shard, Federation federation, long cacheBytes) {
    this.shard = shard;
    this.cacheBytes = cacheBytes;
    this.federation = federation;
  }

  @Override
  public void load(Store store) {
    state = new SinkState(shard, new StoredLedger(store, cacheBytes));
  }

  @Override
  public Trust trust() {
    return requireNonNull(state).trust();
  }

  @Override
  public void follow(Committed entry) {
    requireNonNull(state).apply(entry);
  }

  @Override
  public Leader lead(long term, Host host, Executor loop) {
    return new SinkLeader(requireNonNull(state), federation, host);
  }
}

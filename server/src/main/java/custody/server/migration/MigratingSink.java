package custody.server.migration;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.Host;
import custody.core.KnownSites;
import custody.core.Leader;
import custody.core.Store;
import custody.core.migration.LedgerCopy;
import custody.server.Machine;
import custody.server.SinkMachine;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Stands in for a sink that 0.2.0 founded on a database, until that has been copied. */
public final class MigratingSink implements Machine {
  private final SinkMachine sink;
  private @Nullable LedgerCopy copy;
  private volatile @Nullable CopyingLeader copying;

  public MigratingSink(SinkMachine sink) {
    this.sink = sink;
  }

  @Override
  public void load(Store store) {
    copy = new LedgerCopy(store, sink.cacheBytes());
    sink.load(store);
  }

  @Override
  public KnownSites trust() {
    return copy().isUnfinished() ? copy().trust() : sink.trust();
  }

  @Override
  public void follow(Committed entry) {
    if (!copy().takes(entry)) {
      sink.follow(entry);
      return;
    }
    copy().apply(entry);
    if (!copy().isUnfinished()) {
      sink.load(copy().ledger());
    }
  }

  @Override
  public Leader lead(long term, Host host, Executor loop) {
    if (!copy().isUnfinished()) {
      return sink.lead(term, host, loop);
    }
    var leader =
        new CopyingLeader(
            copy(), this::follow, sink.database(), host, loop, () -> sink.lead(term, host, loop));
    copying = leader;
    return leader;
  }

  @Override
  public int equipment() {
    CopyingLeader leader = copying;
    return leader != null && leader.keepsFailing()
        ? sink.equipment(/* databaseFails= */ true)
        : sink.equipment();
  }

  @Override
  public boolean isCondemned() {
    return sink.isCondemned();
  }

  @Override
  public boolean condemns(Committed entry) {
    return sink.condemns(entry);
  }

  @Override
  public boolean isUnnoted() {
    return sink.isUnnoted();
  }

  @Override
  public void onDeposed() {
    copying = null;
    sink.onDeposed();
  }

  @Override
  public void onApplied() {
    if (!copy().isUnfinished()) {
      sink.onApplied();
    }
  }

  @Override
  public void onMessage(int from, ByteString message) {
    sink.onMessage(from, message);
  }

  @Override
  public boolean mayOvertakeEntries(ByteString message) {
    return sink.mayOvertakeEntries(message);
  }

  private LedgerCopy copy() {
    return requireNonNull(copy);
  }
}

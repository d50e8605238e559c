package custody.simulator;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Entry;
import custody.replication.proto.LogRecord;
import custody.replication.raft.TimedGroup;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One process of a replica, with rows and a state machine of its own. It plays the part of the
 * server's {@code SiteStateMachine}. The state machine stays in memory whether the replica leads or
 * follows.
 */
abstract class Replica<T extends Term> implements TimedGroup.Threaded {
  final World world;
  final int number;

  private final ReplicatedSite<T, ?> site;
  private final Timeline.Lane inputs;
  private final Loop loop;
  private MemoryStore store = new MemoryStore();
  private int waitingInputs;
  private @Nullable T term;
  private long raftTerm;

  Replica(ReplicatedSite<T, ?> site, int number) {
    this.world = site.world;
    this.site = site;
    this.number = number;
    this.inputs = world.time.new Lane();
    this.loop = new Loop(world.time, () -> {});
  }

  /** Starts a state machine on these rows. */
  abstract void open(MemoryStore rows);

  abstract void follow(Committed entry);

  abstract T lead(long inTerm);

  /** Called after each entry, whoever leads. */
  abstract void onApplied();

  /** Whether it could lead without a cold start's check, so that the next replica may restart. */
  abstract boolean isWarm();

  /** Null unless it believes that it leads. */
  @Nullable T term() {
    return term;
  }

  long raftTerm() {
    return raftTerm;
  }

  @Override
  public void load(Map<ByteString, ByteString> rows) {
    store = new MemoryStore();
    store.rows().putAll(rows);
    open(store);
  }

  @Override
  public Map<ByteString, ByteString> rows() {
    return new TreeMap<>(store.rows());
  }

  @Override
  public void apply(LogRecord record) {
    then(() -> {
      Committed entry = site.onApplying(record);
      if (entry != null) {
        applyNow(entry);
      }
      site.onApplied(this, record.getIndex());
    });
  }

  private void applyNow(Committed entry) {
    T leading = term;
    if (leading == null) {
      follow(entry);
    } else {
      site.onLeaderApplying(entry);
      leading.loop().run(() -> leading.leader().apply(entry));
    }
    onApplied();
  }

  @Override
  public void onLeading(long inTerm) {
    then(() -> {
      world.trace.note("replica %d leads %s in term %d", number, site.name, inTerm);
      raftTerm = inTerm;
      term = lead(inTerm);
      term.start();
      site.onLeadersChanged();
    });
  }

  @Override
  public void onDeposed() {
    then(() -> {
      if (term != null) {
        term.leader().close();
        endTerm();
      }
    });
  }

  private void endTerm() {
    if (term != null) {
      term.loop().kill();
      term = null;
      site.onLeadersChanged();
    }
  }

  void propose(Entry entry) {
    site.raft.propose(number, raftTerm, entry.toByteString());
  }

  void afterConfirmation(T asker, Runnable action) {
    site.raft.afterConfirmation(number, raftTerm, () -> then(() -> asker.loop().run(action)));
  }

  void afterBarrier(T asker, Runnable action) {
    site.raft.afterBarrier(number, raftTerm, () -> then(() -> asker.loop().run(action)));
  }

  /** Runs the action on this process's thread, after all that Raft has passed to it. */
  void then(Runnable action) {
    waitingInputs++;
    inputs.after(
        world.dice.between(0, 1),
        () ->
            loop.run(() -> {
              waitingInputs--;
              action.run();
            }));
  }

  @Override
  public boolean isIdle() {
    return waitingInputs == 0;
  }

  void pause() {
    loop.pause();
    if (term != null) {
      term.loop().pause();
    }
  }

  void resume() {
    if (term != null) {
      term.loop().resume();
    }
    loop.resume();
  }

  @Override
  public void kill() {
    loop.kill();
    endTerm();
  }
}

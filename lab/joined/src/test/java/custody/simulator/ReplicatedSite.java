package custody.simulator;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.Format;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.Entry;
import custody.promises.Promise;
import custody.replication.proto.LogRecord;
import custody.replication.raft.TimedGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three replicas with real Rafts, behind one of the simulator's sites. That site elects nobody. It
 * passes calls to these replicas' leaders, and follows their log for the simulator's checks.
 */
abstract class ReplicatedSite<T extends Term, R extends Replica<T>> {
  /** Rows are compared this many entries apart, so that some writes are held back in between. */
  private static final int COMPARE_EVERY = 11;

  final World world;
  final String name;
  final SimulatedSite<T> front;

  @SuppressWarnings(
      "NullAway.Init") // Starting it makes replicas, which need the subclass's fields.
  TimedGroup raft;

  private final Map<Integer, R> replicas = new TreeMap<>();
  private final Map<Long, Map<ByteString, ByteString>> rowsByIndex = new HashMap<>();
  private final Consumer<Committed> observer;
  private long observedIndex;
  private boolean isOnBackup;
  private long checkingSinceMs = Long.MAX_VALUE;

  /** The newest format that it may write. */
  private Format allowed;

  ReplicatedSite(SimulatedSite<T> front) {
    this.world = front.world;
    this.name = front.name;
    this.front = front;
    this.observer = front.restart(Map.of());
    this.allowed = world.startingFormats.getOrDefault(name, Format.NEWEST);
  }

  abstract R newReplica(int number);

  /** Whether the command must wait for the check after a cold start. */
  abstract boolean needsCheck(Command command);

  /** Loses the messages that the check after a cold start cannot end without. */
  abstract Network.Tap starveCheck();

  /** Whether a leader serves as usual. It may let a little time pass. */
  abstract boolean serves();

  void found() {
    var clock =
        new TimedGroup.Clock() {
          @Override
          public long nowMs() {
            return world.time.nowMs();
          }

          @Override
          public void after(long delayMs, Runnable action) {
            world.time.after(delayMs, action);
          }
        };
    raft =
        new TimedGroup(
            world.dice.between(0, 1 << 30),
            clock,
            world.dice.spread(1, 30),
            number -> {
              replicas.put(number, newReplica(number));
              return replica(number);
            });
  }

  /** Its newest process, which may have been killed. */
  R replica(int number) {
    return requireNonNull(replicas.get(number));
  }

  void tell(int from, int to, Consumer<R> message) {
    raft.tell(
        from,
        to,
        () -> {
          R receiver = replica(to);
          receiver.then(() -> message.accept(receiver));
        });
  }

  /** The replicas that believe that they lead, the newest last. */
  List<R> leaders() {
    return replicas.values().stream()
        .filter(replica -> replica.term() != null)
        .sorted(comparingLong(Replica::raftTerm))
        .toList();
  }

  void onLeadersChanged() {
    List<T> terms = leaders().stream().flatMap(it -> Stream.ofNullable(it.term())).toList();
    if (terms.size() > 1) {
      raft.seen().add("two leaders");
      terms.subList(0, terms.size() - 1).forEach(Term::depose);
    }
    front.setLeaders(terms);
  }

  /** Whether an operator may restart the next replica. */
  boolean isReady() {
    return !leaders().isEmpty()
        && replicas.values().stream().allMatch(it -> raft.isServing(it.number) && it.isWarm());
  }

  void allowNewestFormat() {
    allowed = Format.NEWEST;
  }

  /** From now on, until {@link #allowServing}, the site cannot have passed its check. */
  void forbidServing() {
    checkingSinceMs = World.START_OF_TIME_MS + world.time.nowMs();
  }

  void allowServing() {
    checkingSinceMs = Long.MAX_VALUE;
  }

  boolean mayServe() {
    return checkingSinceMs == Long.MAX_VALUE;
  }

  boolean isOnBackup() {
    return isOnBackup;
  }

  /** While it runs on a backup, the simulator's checks keep to the true history. */
  void switchHistory(TimedGroup.Disks disks, boolean isBackup) {
    raft.expectHistoryOf(disks);
    rowsByIndex.clear();
    isOnBackup = isBackup;
  }

  /** Shows the checks a record that a replica is about to apply. Returns its entry, if any. */
  @Nullable Committed onApplying(LogRecord record) {
    ByteString bytes = commandOf(record);
    if (bytes == null) {
      return null;
    }
    Committed entry = Committed.parse(bytes);
    Promise.REPLICAS_AGREE.require(
        allowed.isAtLeast(entry.format()), "%s wrote a format that it was not finalized to", name);
    if (!isOnBackup && record.getIndex() > observedIndex) {
      observedIndex = record.getIndex();
      front.commit(Store.parse(bytes, Entry.parser()), observer);
    }
    return entry;
  }

  /** Raft's first record is empty. It stands in for the data that an earlier release wrote. */
  private @Nullable ByteString commandOf(LogRecord record) {
    Format format = world.startingFormats.get(name);
    if (record.getIndex() == 1 && format != null) {
      return format.entry(World.START_OF_TIME_MS).toByteString();
    }
    return record.hasCommand() ? record.getCommand() : null;
  }

  /**
   * A leader answers once it has applied its own entry. An entry that only a later leader commits
   * tells nobody anything, and is checked along with the rest of the data.
   */
  void onLeaderApplying(Committed entry) {
    Promise.CHECKS_BEFORE_SERVING.require(
        entry.timeMs() <= checkingSinceMs || entry.commands().stream().noneMatch(this::needsCheck),
        "%s committed a decision before its check",
        name);
  }

  void onApplied(Replica<T> replica, long index) {
    if (index % COMPARE_EVERY == 0) {
      Map<ByteString, ByteString> rows = replica.rows();
      Promise.REPLICAS_AGREE.require(
          rowsByIndex.computeIfAbsent(index, _ -> rows).equals(rows),
          "replica %d of %s has other rows than another had at entry %d",
          replica.number,
          name,
          index);
    }
  }
}

package custody.replication;

import com.google.protobuf.ByteString;
import custody.replication.disk.Disk;
import java.util.List;

/**
 * What a {@link Replica} replicates. Methods are called on the loop, unless they say otherwise.
 *
 * @param <E> a decoded log entry
 */
public interface StateMachine<E> {
  /** Does the work on a committed entry that needs no state. Called on any thread. */
  E decode(ByteString entry);

  /** The newest format of data that it can read. Called on any thread. */
  default int newestFormat() {
    return Disk.BASE_FORMAT;
  }

  /**
   * The format that a release must read to open rows that have this entry. Called on any thread.
   */
  default int formatOf(E entry) {
    return Disk.BASE_FORMAT;
  }

  /**
   * Whether data that names no owner is this site's. Called while the replica is being opened.
   *
   * @param firstEntries the first few of the log, if the rows do not have them yet
   */
  default boolean recognises(Database rows, List<ByteString> firstEntries) {
    return true;
  }

  /** Drops everything held in memory and reads the state anew: at start, and after a snapshot. */
  void load(Database database);

  /** Applies the next entry. Its writes survive a crash together or not at all. */
  void apply(E entry);

  /** This replica leads, and has applied every entry of earlier terms. */
  void onLeading(long term);

  /** Every 50 ms while it leads, when the thread is awake for Raft anyway. */
  default void onTick() {}

  /**
   * Whether the entries applied so far show that this history is false. A replica remembers that,
   * so that its log never replaces another's that may be true. Called on any thread.
   */
  default boolean isCondemned() {
    return false;
  }

  /** Whether applying the entry would make it {@link #isCondemned}. Called on any thread. */
  default boolean condemns(ByteString entry) {
    return false;
  }

  /**
   * Higher if this replica's settings let it do more of a leader's work. A leader hands over to a
   * follower that has more, and is well. Called on any thread.
   */
  default int equipment() {
    return 0;
  }

  /** Whether it should lead, among replicas whose equipment is equal. Called on any thread. */
  default boolean isInLeadersCity() {
    return false;
  }

  /** This replica no longer leads. Called before any entry of a later term is applied. */
  void onDeposed();

  /**
   * Delivers what another replica passed to {@link Replica#tell}, after the entries that were
   * committed by then. Never called while waiting.
   */
  void onMessage(int from, ByteString message);

  /**
   * Whether the message need not wait for those entries, which can take a restarted replica half a
   * minute. Called on any thread.
   */
  default boolean mayOvertakeEntries(ByteString message) {
    return false;
  }
}

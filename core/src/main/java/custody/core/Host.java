package custody.core;

import custody.core.log.ClockAdjustments;
import custody.core.log.Entry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a leader needs from the process that runs it. Nothing here calls back before returning. */
public interface Host {
  /** For timeouts, which only ever start requests (R1). It may be negative. */
  long monotonicMs();

  /** For the times that records show. */
  long wallMs();

  /** What the kernel has done to the monotonic clock, or null if it does not tell. */
  default @Nullable ClockAdjustments clockAdjustments() {
    return null;
  }

  /** The share of the last moments in which the replica had work, and waited for a core. */
  default double cpuWaitShare() {
    return 0;
  }

  /** How many seconds the replica has taken to get one of CPU, for several seconds now. */
  default double lastingSlowdown() {
    return 1;
  }

  /** How much disk a majority of the site's replicas have free. It may be a moment old. */
  default long freeDiskBytes() {
    return 1L << 48;
  }

  /** How much of that takes no new work. Only simulated disks are small enough to need less. */
  default long diskMarginBytes() {
    return DiskRoom.MARGIN_BYTES;
  }

  /** How much heap a majority of the site's replicas may use. */
  default long replicaHeapBytes() {
    return 1L << 48;
  }

  /** Appends to the log. Entries are applied in this order until the leader is deposed. */
  void propose(Entry entry);

  /**
   * Runs the action once a majority has confirmed, after this call, that the leader still leads,
   * and the leader has applied every entry that it had proposed.
   */
  void afterBarrier(Runnable action);

  /** As {@link #afterBarrier}, but it need not wait for any entry. */
  default void afterConfirmation(Runnable action) {
    afterBarrier(action);
  }

  /** Has the leader flushed again soon, after any input that waits, and before the next tick. */
  default void askForTurn() {}

  /** Has the leader flushed after that time, if no tick comes sooner. */
  default void askForTurnAfter(long ms) {}

  /**
   * Runs a few milliseconds of a backlog's work when no input waits, so that no move queues behind
   * more than that. Slices keep their order, and end with the term. The caller bounds how many
   * wait. A host in which work takes no time runs it at once.
   */
  default void inSpareTime(Runnable slice) {
    slice.run();
  }

  /**
   * Runs slow work on another thread, and then what it returns on this one, unless the leader has
   * been deposed. A host that has no other thread does both at once.
   */
  default void aside(Supplier<Runnable> work) {
    work.get().run();
    askForTurn();
  }

  /** The same for reads, which may take any time, and must not hold up a move's work. */
  default void readAside(Supplier<Runnable> query) {
    aside(query);
  }

  /** The same for reading and encrypting states, in any order. No stopped job waits behind it. */
  default void encryptAside(Supplier<Runnable> work) {
    aside(work);
  }
}

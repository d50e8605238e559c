package custody.core;

import custody.core.log.Entry;

/** What a leader needs from the process that runs it. Nothing here calls back before returning. */
public interface Host {
  /** For timeouts, which only ever start requests (R1). */
  long monotonicMs();

  /** For the times that records show. */
  long wallMs();

  /** Appends to the log. Entries are applied in this order until the leader is deposed. */
  void propose(Entry entry);

  /**
   * Runs the action once a majority has confirmed, after this call, that the leader still leads.
   */
  void afterBarrier(Runnable action);

  /** Has the leader flushed again soon, after any input that waits, and before the next tick. */
  default void askForTurn() {}
}

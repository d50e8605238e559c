package custody.drill.check;

/** The promises that a drill judges. The fifth is about speed. */
public enum Promise {
  /** No two zones run the same epoch, and the sink rejects every write with a stale epoch. */
  SINGLE_CUSTODY(1),
  /** A move that a client heard was done stays done. */
  DONE_IS_DURABLE(2),
  /** Each job's lineage is one verifiable chain. */
  ONE_CHAIN(3),
  /** Within 30 s of a link healing, a stalled move is admitted or returned, and its job runs. */
  SETTLES_AFTER_HEAL(4);

  private final int number;

  Promise(int number) {
    this.number = number;
  }

  public int number() {
    return number;
  }
}

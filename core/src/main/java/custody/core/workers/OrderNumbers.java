package custody.core.workers;

import custody.api.Inventory;

/**
 * The term and sequence of a leader's orders to one worker, which ignores any that are not greater
 * than the last. A zone that was restored from a backup uses its terms again, so its leader may
 * have to continue from the worker's.
 */
public final class OrderNumbers {
  /**
   * Terms have 31 bits, and a JavaScript worker holds 53. After a leader that gave more orders, its
   * successor goes on in the worker's next term.
   */
  public static final int ORDER_BITS = 22;

  private long overtakenTerm;
  private long sequenceOffset;

  /** Whether the leader is confirming that it still leads, so that it may overtake. */
  boolean isConfirming;

  long term(long leadersTerm) {
    return Math.max(leadersTerm, overtakenTerm);
  }

  long sequence(long ordersGiven) {
    return sequenceOffset + ordersGiven;
  }

  boolean areBehind(Inventory obeyed, long leadersTerm, long ordersGiven) {
    return obeyed.getTerm() > term(leadersTerm)
        || (obeyed.getTerm() == term(leadersTerm) && obeyed.getSequence() > sequence(ordersGiven));
  }

  /** The leader's own term leads the sequence, so that its successors still outrank it. */
  void overtake(Inventory obeyed, long leadersTerm) {
    sequenceOffset = leadersTerm << ORDER_BITS;
    overtakenTerm = obeyed.getTerm() + (obeyed.getSequence() < sequenceOffset ? 0 : 1);
    isConfirming = false;
  }
}

package custody.replication.raft;

/**
 * The election timeout. On a starved machine a live leader goes silent too, and each needless
 * election adds load, so the timeout grows with the silences that are seen and shrinks in calm.
 */
final class Patience {
  /** A process that has just started is slow, and so, often, are the others. */
  private static final int FIRST_FACTOR = 3;

  private static final int MAX_FACTOR = 10;

  /** The timeout aims at this many times the longest that a heartbeat has lately been overdue. */
  private static final int MARGIN = 5;

  private static final int TICKS_TO_SHRINK_BY_ONE = 40;

  /** The allowance for a start goes sooner, once there are heartbeats to judge by. */
  private static final int TICKS_TO_SHRINK_FIRST_BY_ONE = 10;

  final int leastTicks;
  private int firstTicks;
  private int learnedTicks;
  private long now;
  private long heard;

  Patience(int leastTicks) {
    this.leastTicks = leastTicks;
    firstTicks = FIRST_FACTOR * leastTicks;
    learnedTicks = leastTicks;
  }

  int ticks() {
    return Math.max(firstTicks, learnedTicks);
  }

  void tick() {
    if (++now % TICKS_TO_SHRINK_BY_ONE == 0) {
      learnedTicks = Math.max(leastTicks, learnedTicks - 1);
    }
    if (heard != 0 && now % TICKS_TO_SHRINK_FIRST_BY_ONE == 0) {
      firstTicks = Math.max(0, firstTicks - 1);
    }
  }

  /** The silence that follows a leader's death says nothing of the machine. */
  void onHungUp() {
    heard = 0;
  }

  /** One silence at most doubles the timeout, since it may have been a real failure. */
  void onHeartbeat() {
    long overdue = heard == 0 ? 0 : now - heard - Timers.TICKS_PER_SECOND;
    learnedTicks =
        Math.clamp(MARGIN * overdue, learnedTicks, Math.min(2 * ticks(), MAX_FACTOR * leastTicks));
    heard = now;
  }
}

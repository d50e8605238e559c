package custody.replication.raft;

/**
 * The election timeout. On a starved machine a live leader goes silent too, and each needless
 * election adds load, so the timeout grows with the silences that are seen and shrinks in calm. An
 * election waits for its most patient voter, so what says little of the machine is soon forgotten.
 */
final class Patience {
  /** A process that has just started is slow, and so, often, are the others. */
  private static final int FIRST_FACTOR = 3;

  private static final int MAX_FACTOR = 10;

  /** The timeout aims at this many times the longest that a heartbeat has lately been overdue. */
  private static final int MARGIN = 5;

  private static final int TICKS_TO_SHRINK_LASTING_BY_ONE = 40;
  private static final int TICKS_TO_SHRINK_BRIEF_BY_ONE = 10;

  /** For this long after its start, a replica is slow to read even a prompt heartbeat. */
  private static final int COLD_TICKS = 300;

  /** A silent leader has probably failed. Two within this time are put down to the machine. */
  private static final int RARE_TICKS = 1200;

  final int leastTicks;

  /** A leader suspends a voter that has been silent for this long. */
  final int suspendTicks;

  private int briefTicks;
  private int lastingTicks;
  private long now;
  private long heard;
  private long heardTerm;
  private long replaced = -RARE_TICKS;

  Patience(int leastTicks, int suspendTicks) {
    this.suspendTicks = suspendTicks;
    this.leastTicks = leastTicks;
    briefTicks = FIRST_FACTOR * leastTicks;
    lastingTicks = leastTicks;
  }

  int ticks() {
    return Math.max(briefTicks, lastingTicks);
  }

  void tick() {
    if (++now % TICKS_TO_SHRINK_LASTING_BY_ONE == 0) {
      lastingTicks = Math.max(leastTicks, lastingTicks - 1);
    }
    if (heard != 0 && now % TICKS_TO_SHRINK_BRIEF_BY_ONE == 0) {
      briefTicks = Math.max(0, briefTicks - 1);
    }
  }

  /** The silence that follows a leader's death says nothing of the machine. */
  void onHungUp() {
    heard = 0;
  }

  /** A leader from before this start is warm, and has other followers to be patient with it. */
  void onHeartbeatOfOlderLeader(long term) {
    if (now < COLD_TICKS) {
      heard = now;
    }
    onHeartbeat(term);
  }

  /** One silence at most doubles the timeout, since it may have been a real failure. */
  void onHeartbeat(long term) {
    long silence = heard == 0 ? 0 : now - heard;
    int most = Math.min(2 * ticks(), MAX_FACTOR * leastTicks);
    int wanted = Math.clamp(MARGIN * (silence - Timers.TICKS_PER_SECOND), 0, most);
    boolean wasReplaced = term > heardTerm && silence >= ticks();
    if (wasReplaced && now - replaced >= RARE_TICKS) {
      briefTicks = Math.max(briefTicks, wanted);
    } else {
      lastingTicks = Math.max(lastingTicks, wanted);
    }
    replaced = wasReplaced ? now : replaced;
    heard = now;
    heardTerm = Math.max(heardTerm, term);
  }
}

package custody.replication.raft;

/**
 * How long a follower waits for its leader. Nothing that the leader does lengthens it. A follower
 * that is itself held up is slower to blame another, and a run of elections backs off.
 */
final class ElectionTimeout {
  private static final int MAX_FACTOR = 10;

  /** A process that has just started is slow, and so is a leader that is taking office. */
  private static final int GRACE_FACTOR = 3;

  private static final int START_GRACE_TICKS = 160;
  private static final int TERM_GRACE_TICKS = 40;

  /** A follower that loses 5% of its time waits twice as long: a leader there would lose more. */
  private static final int FACTOR_PER_DELAY = 20;

  private static final int MAX_STRIKES = 4;
  private static final int STRIKE_TICKS = 1800;

  final int leastTicks;

  private final ReplicaHealth replicaHealth;
  private int graceTicks = START_GRACE_TICKS;

  /** Each term that began for no known cause adds {@link #STRIKE_TICKS}. */
  private int strikeTicks;

  private long term;
  private boolean expectsTerm = true;

  ElectionTimeout(int leastTicks, ReplicaHealth replicaHealth, long term) {
    this.term = term;
    this.leastTicks = leastTicks;
    this.replicaHealth = replicaHealth;
  }

  int ticks() {
    int strikes = Math.ceilDiv(strikeTicks, STRIKE_TICKS);
    int backoff = Math.max(1 << Math.max(0, strikes - 1), graceTicks > 0 ? GRACE_FACTOR : 1);
    double factor = Math.max(backoff, 1 + FACTOR_PER_DELAY * replicaHealth.delayed());
    return (int) (leastTicks * Math.min(MAX_FACTOR, factor));
  }

  /** The leader has died or is handing over, so the next term is no sign of too short a wait. */
  void expectTerm() {
    expectsTerm = true;
  }

  void tick(long presentTerm) {
    graceTicks = Math.max(0, graceTicks - 1);
    strikeTicks = Math.max(0, strikeTicks - 1);
    if (presentTerm > term) {
      int strike = expectsTerm ? 0 : STRIKE_TICKS;
      strikeTicks = Math.min(MAX_STRIKES * STRIKE_TICKS, strikeTicks + strike);
      graceTicks = Math.max(graceTicks, TERM_GRACE_TICKS);
      expectsTerm = false;
      term = presentTerm;
    }
  }
}

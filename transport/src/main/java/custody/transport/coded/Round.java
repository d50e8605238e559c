package custody.transport.coded;

/**
 * One try at a piece: as many shards as the receiver lacks, and then parity until it is unlikely to
 * need another. Where losses come in bursts, the parity goes in groups with rests between them.
 */
final class Round {
  /** The chance of a second trip. A move has four messages, and p99 to meet. */
  private static final double RISK = 0.001;

  /** No job is stopped while a message in the background takes a second trip. */
  private static final double BACKGROUND_RISK = 0.1;

  /** Each group brings the risk down to this, and comes this long after the one before. */
  private static final double[] GROUP_RISK = {1, 0.005, RISK};

  /** The same for a small piece, whose parity costs little, so that it seldom needs the last. */
  private static final double[] SMALL_GROUP_RISK = {1, 0.002, RISK};

  private static final long[] REST_US = {0, 6000, 24_000};

  /** A burst may last a time, so the last group of so small a piece can replace all of it. */
  private static final int MOST_SHARDS_REPEATED = 4;

  /** Bigger messages are rarer, and may run more risk in proportion, between these sizes. */
  private static final double USUAL_SHARDS = 48;

  private static final double RISKIEST_SHARDS = 128;

  private static final int MOST_PARITY = 100;

  private final int needed;
  private final Odds odds;

  /** As a multiple of the usual risks. */
  private final double riskAllowed;

  private int group;
  private int sent;
  private int groupEnd;
  private boolean isOver;
  private boolean hasParity = true;

  /** The message's pieces share its risk. */
  Round(int needed, int pieces, Odds odds, boolean inBackground) {
    riskAllowed =
        inBackground
            ? BACKGROUND_RISK / RISK
            : Math.clamp(needed, USUAL_SHARDS, RISKIEST_SHARDS) / USUAL_SHARDS / pieces;
    this.needed = needed;
    this.odds = odds;
    group = odds.isBursty() && !inBackground ? 0 : GROUP_RISK.length - 1;
    // Even a link that has lost nothing gets one parity shard, for when it begins to.
    groupEnd = needed + 1;
  }

  /** Sends only the shards that the receiver lacks. */
  void leaveOutParity() {
    hasParity = false;
  }

  /** Returns how long to rest before the next shard. */
  long onSent(long sequence) {
    if (!hasParity) {
      isOver = ++sent >= needed;
      return 0;
    }
    odds.onSent(sequence);
    double risk = odds.risk() / riskAllowed;
    double wanted = (needed <= MOST_SHARDS_REPEATED ? SMALL_GROUP_RISK : GROUP_RISK)[group];
    if (++sent < groupEnd || (risk > wanted && sent < mostShards())) {
      return 0;
    }
    isOver = group == GROUP_RISK.length - 1 || (group == 0 && risk <= RISK);
    if (isOver) {
      return 0;
    }
    boolean isLast = ++group == GROUP_RISK.length - 1;
    groupEnd = sent + (isLast && needed <= MOST_SHARDS_REPEATED ? needed : 1);
    return REST_US[group];
  }

  private int mostShards() {
    return Math.min(needed + MOST_PARITY, ReedSolomon.SHARDS);
  }

  boolean isOver() {
    return isOver;
  }
}

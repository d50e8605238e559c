package custody.transport.coded;

/** How a link loses datagrams, as a chain of two states, and the parity that this calls for. */
final class LossModel {
  /** The chance that a piece needs a second trip. A move has four messages, and p99 to meet. */
  private static final double RISK = 0.0005;

  private static final double MOST_SHARE = 0.1;
  private static final int MOST_PARITY = 100;
  private static final int REMEMBERED_DATAGRAMS = 5000;

  /** Longer pieces outlast a burst by themselves. */
  private static final int MOST_SHARDS_SPREAD = 16;

  /** A new link is taken to have lost one datagram in this many. */
  private static final int GUESSED_DATAGRAMS = 50;

  private double guessWeight = 1;
  private double sent = GUESSED_DATAGRAMS;
  private double lost = 1;
  private double gaps = 1;

  /** The counts are since the last report. A late datagram makes {@code newLost} negative. */
  void learn(long newSent, long newLost, long newGaps) {
    double kept = Math.exp(-newSent / (double) REMEMBERED_DATAGRAMS);
    guessWeight *= kept;
    sent = sent * kept + newSent;
    lost = Math.max(0, lost * kept + newLost);
    gaps = gaps * kept + newGaps;
  }

  double share() {
    return Math.min(MOST_SHARE, lost / sent);
  }

  /** For people, who would take the guess for a fault. */
  double measuredShare() {
    return Math.clamp(
        (lost - guessWeight) / Math.max(1, sent - GUESSED_DATAGRAMS * guessWeight), 0, 1);
  }

  /** Whether to wait before this parity shard, so that one burst does not take it with the last. */
  boolean restsBefore(int parity, int needed) {
    return burst() > 1.5 && needed <= MOST_SHARDS_SPREAD && (parity <= 1 || parity == 3);
  }

  /**
   * The fewest parity shards with which {@code needed} of all get through.
   *
   * @param between how many other datagrams are sent during a rest
   */
  int parityFor(int needed, double between) {
    double share = share();
    double stays = Math.max(share, 1 - 1 / burst());
    double memory = (stays - share) / (1 - share);
    // The chance of so many losses so far, with the last datagram lost and with it not.
    var afterLoss = new double[MOST_PARITY + 2];
    var afterArrival = new double[MOST_PARITY + 2];
    afterArrival[0] = 1;
    for (int parity = -needed; parity < MOST_PARITY; parity++) {
      double bearable = 0;
      for (int losses = 0; losses <= parity; losses++) {
        bearable += afterLoss[losses] + afterArrival[losses];
      }
      if (bearable > 1 - RISK) {
        return parity;
      }
      boolean rests = parity >= 0 && restsBefore(parity, needed);
      double recalled = parity == -needed ? 0 : rests ? Math.pow(memory, 1 + between) : memory;
      for (int losses = Math.min(needed + parity, MOST_PARITY); losses >= 0; losses--) {
        double all = afterLoss[losses] + afterArrival[losses];
        double losing = all * share * (1 - recalled) + afterLoss[losses] * recalled;
        afterLoss[losses + 1] = losing;
        afterArrival[losses] = all - losing;
      }
    }
    return MOST_PARITY;
  }

  private double burst() {
    return Math.clamp(lost / Math.max(gaps, 0.01), 1, 16);
  }
}

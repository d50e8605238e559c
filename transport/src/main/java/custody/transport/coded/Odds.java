package custody.transport.coded;

/**
 * The chance that too few of the shards sent so far will arrive. Loss is a chain of two states, so
 * a shard counts for more if other datagrams went between it and the last.
 */
final class Odds {
  private static final double NEGLIGIBLE = 1e-9;

  private final double share;
  private final double burst;
  private final double memory;

  // The chance that just so many have arrived, with the last shard lost and with it not.
  private final double[] afterLoss;
  private final double[] afterArrival;
  private int fewest;
  private int sent;
  private long lastSequence;
  private double risk = 1;

  Odds(int needed, double share, double burst) {
    this.share = share;
    this.burst = burst;
    memory = Math.max(0, 1 - 1 / burst - share) / (1 - share);
    afterLoss = new double[needed];
    afterArrival = new double[needed + 1];
    afterArrival[0] = 1;
  }

  void onSent(long sequence) {
    double recalled = sent == 0 ? 0 : Math.pow(memory, (double) (sequence - lastSequence));
    lastSequence = sequence;
    int most = Math.min(sent++, afterLoss.length - 1);
    for (int arrived = most; arrived >= fewest; arrived--) {
      double all = afterLoss[arrived] + afterArrival[arrived];
      afterLoss[arrived] = all * share * (1 - recalled) + afterLoss[arrived] * recalled;
      afterArrival[arrived + 1] = all - afterLoss[arrived];
    }
    afterArrival[fewest] = 0;
    risk -= afterArrival[afterLoss.length];
    while (fewest < most && afterLoss[fewest] + afterArrival[fewest] < NEGLIGIBLE) {
      fewest++;
    }
  }

  boolean isBursty() {
    return burst > 1.625;
  }

  double risk() {
    return risk;
  }
}

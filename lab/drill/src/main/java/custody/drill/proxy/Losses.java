package custody.drill.proxy;

import java.util.Random;

/** Draws which packets are lost. A loss makes the next likelier: Gilbert's model. Thread-safe. */
final class Losses {
  private final Random random;
  private boolean lostLast;

  Losses(Random random) {
    this.random = random;
  }

  /** Loses the share {@code loss} of all packets, {@code burst} in a row on average. */
  synchronized boolean losesNext(double loss, double burst) {
    double afterLoss = loss == 0 ? 0 : Math.max(loss, 1 - 1 / burst);
    double afterArrival = loss == 1 ? 1 : loss * (1 - afterLoss) / (1 - loss);
    lostLast = random.nextDouble() < (lostLast ? afterLoss : afterArrival);
    return lostLast;
  }
}

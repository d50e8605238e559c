package beside;

import beside.Contender.Steady;
import java.io.IOException;
import java.util.Optional;

/** Finds the highest rate held, among rates that are each 15% above the last. */
final class Ladder {
  private static final double LOWEST_PER_SECOND = 500;
  private static final double STEP = 1.15;

  interface Trial {
    Steady at(int perSecond) throws IOException;
  }

  private Ladder() {}

  /** Climbs from the guess until a rate fails, or descends until one holds. Empty if none does. */
  static Optional<Steady> highestHeld(double guessPerSecond, Trial trial) throws IOException {
    long rung =
        Math.max(0, Math.round(Math.log(guessPerSecond / LOWEST_PER_SECOND) / Math.log(STEP)));
    Steady best = trial.at(rate(rung));
    for (Steady next = best; next.held(); next = trial.at(rate(++rung))) {
      best = next;
    }
    while (!best.held() && rung > 0) {
      best = trial.at(rate(--rung));
    }
    return Optional.of(best).filter(Steady::held);
  }

  private static int rate(long rung) {
    return (int) Math.round(LOWEST_PER_SECOND * Math.pow(STEP, (double) rung));
  }
}

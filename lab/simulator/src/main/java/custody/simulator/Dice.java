package custody.simulator;

import java.util.List;
import java.util.SplittableRandom;

/** A run's only source of chance. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Both ends are included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** As likely to be near 10 as near 1,000, so that short and long races both come up. */
  int spread(int least, int most) {
    return (int) (least * StrictMath.pow((double) most / least, random.nextDouble()));
  }

  boolean percent(int chance) {
    return chance > 0 && random.nextInt(100) < chance;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

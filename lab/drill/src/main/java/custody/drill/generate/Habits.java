package custody.drill.generate;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What kind of traffic a population makes.
 *
 * @param jobSkew the Zipf exponent by which jobs are drawn
 * @param zoneSkew the same for their first zones and their destinations
 */
record Habits(List<Breed> breeds, double jobSkew, double zoneSkew, Arrivals arrivals) {
  /** Jobs of one size and pace, with their shares of all jobs and of all moves. */
  record Breed(String name, int bytes, int stepMs, double ofJobs, double ofMoves) {}

  static final Habits USUAL =
      new Habits(
          List.of(
              new Breed("64k", 65_536, 60_000, 0.001, 0.001),
              new Breed("4k", 4096, 60_000, 0.019, 0.019),
              new Breed("256", 256, 60_000, 0.98, 0.98)),
          0.99,
          0.8,
          new Arrivals(10_000, 500));

  /** Big states are few, so that millions of jobs fit one machine, but make 30% of the moves. */
  static Habits drawn(RandomGenerator random) {
    return new Habits(
        List.of(
            new Breed("256k", 262_144, random.nextInt(20_000, 120_000), 0.0005, 0.02),
            new Breed("64k", 65_536, random.nextInt(20_000, 120_000), 0.002, 0.08),
            new Breed("16k", 16_384, random.nextInt(10_000, 120_000), 0.01, 0.2),
            new Breed("1k", random.nextInt(512, 2049), random.nextInt(20_000, 120_000), 0.05, 0.35),
            new Breed("256", 256, random.nextInt(55_000, 75_000), 0.9375, 0.35)),
        random.nextDouble(0.3, 1),
        random.nextDouble(0.2, 1.2),
        new Arrivals(random.nextDouble(8000, 25_000), random.nextDouble(500, 3000)));
  }
}

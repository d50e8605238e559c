package custody.drill.generate;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What kind of traffic a population makes.
 *
 * @param jobSkew the Zipf exponent by which jobs are drawn
 * @param zoneSkew the same for their first zones and their destinations
 * @param churn the share of its state that each step of a job rewrites
 */
record Habits(
    List<Breed> breeds, double jobSkew, double zoneSkew, Arrivals arrivals, double churn) {
  /** Jobs of one size and pace, with their shares of all jobs and of all moves. */
  record Breed(String name, int bytes, int stepMs, double ofJobs, double ofMoves) {
    /** How many of so many jobs are of this breed. There is always one. */
    int among(int jobs) {
      return (int) Math.max(1, Math.round(jobs * ofJobs));
    }
  }

  static final Habits USUAL =
      new Habits(
          List.of(
              new Breed("64k", 65_536, 60_000, 0.001, 0.001),
              new Breed("4k", 4096, 60_000, 0.019, 0.019),
              new Breed("256", 256, 60_000, 0.98, 0.98)),
          0.99,
          0.8,
          new Arrivals(10_000, 500),
          0);

  /** The sizes of state in a real estate, 17 kB on average. Each moves as often as any other. */
  static Habits mixed(int stepMs) {
    return new Habits(
        List.of(
            new Breed("4m", 4 << 20, stepMs, 0.0005, 0.0005),
            new Breed("1m", 1 << 20, stepMs, 0.0005, 0.0005),
            new Breed("256k", 256 << 10, stepMs, 0.02, 0.02),
            new Breed("64k", 64 << 10, stepMs, 0.08, 0.08),
            new Breed("16k", 16 << 10, stepMs, 0.2, 0.2),
            new Breed("2k", 2048, stepMs, 0.233, 0.233),
            new Breed("1k", 1024, stepMs, 0.233, 0.233),
            new Breed("256", 256, stepMs, 0.233, 0.233)),
        USUAL.jobSkew(),
        USUAL.zoneSkew(),
        USUAL.arrivals(),
        0.02);
  }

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
        new Arrivals(random.nextDouble(8000, 25_000), random.nextDouble(500, 3000)),
        0);
  }
}

package custody.drill.generate;

import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/** Poisson arrivals that triple their rate for half a second in every ten. */
final class Arrivals {
  private static final double CYCLE_MS = 10_000;
  private static final double BURST_MS = 500;
  private static final double BURST_FACTOR = 3;

  private Arrivals() {}

  /** Times in milliseconds, at a mean rate that includes the bursts. */
  static DoubleStream between(
      double fromMs, double untilMs, int perMinute, RandomGenerator random) {
    double calmGapMs = 60_000.0 / perMinute * (1 + (BURST_FACTOR - 1) * BURST_MS / CYCLE_MS);
    return DoubleStream.iterate(
            fromMs,
            atMs -> atMs < untilMs,
            atMs ->
                atMs + random.nextExponential() * calmGapMs / (inBurst(atMs) ? BURST_FACTOR : 1))
        .skip(1);
  }

  private static boolean inBurst(double atMs) {
    return atMs % CYCLE_MS >= CYCLE_MS - BURST_MS;
  }
}

package custody.drill.generate;

import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/** Poisson arrivals that triple their rate for the end of each cycle. */
record Arrivals(double cycleMs, double burstMs) {
  private static final double BURST_FACTOR = 3;

  /** Times in milliseconds, at a mean rate that includes the bursts. */
  DoubleStream between(double fromMs, double untilMs, int perMinute, RandomGenerator random) {
    double calmGapMs = 60_000.0 / perMinute * (1 + (BURST_FACTOR - 1) * burstMs / cycleMs);
    return DoubleStream.iterate(
            fromMs,
            atMs -> atMs < untilMs,
            atMs ->
                atMs + random.nextExponential() * calmGapMs / (inBurst(atMs) ? BURST_FACTOR : 1))
        .skip(1);
  }

  private boolean inBurst(double atMs) {
    return atMs % cycleMs >= cycleMs - burstMs;
  }
}

package custody.drill.run;

import custody.drill.scenario.Op;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * The moment that {@code at_ms} and {@code due_at_ms} count from. It is usually when set-up ends.
 *
 * <p>A job has no clock, so it must be told at its creation how long to wait for a due time. A
 * set-up with such jobs therefore fixes the moment ahead, and creates them at a known pace.
 */
final class RunStart {
  /** A job falls due as late as its creation was slow, so the cluster must have time to spare. */
  private static final double SHARE_OF_FULL_SPEED = 0.5;

  private static final int LEAST_PER_SECOND_PER_CORE = 100;
  private static final int MOST_PER_SECOND_PER_CORE = 400;

  /** A state of this size costs about as much as one more job. */
  private static final int BYTES_PER_JOB = 16 << 10;

  /** For the last jobs to pay, and for the rest of the set-up. */
  private static final Duration SLACK = Duration.ofSeconds(10);

  /** 0 until it is fixed. */
  private long timeUs;

  private double jobsPerSecond;

  /**
   * Leaves time to create the jobs of some lines, unless the moment is already fixed.
   *
   * @param created the lines that have just been run at full speed, which took {@code tookUs}
   */
  synchronized void fixAfter(Stream<Op.Create> lines, Stream<Op.Create> created, long tookUs) {
    if (timeUs == 0) {
      int cores = Runtime.getRuntime().availableProcessors();
      jobsPerSecond =
          Math.clamp(
              SHARE_OF_FULL_SPEED * weight(created) * 1e6 / Math.max(1, tookUs),
              LEAST_PER_SECOND_PER_CORE * cores,
              MOST_PER_SECOND_PER_CORE * cores);
      timeUs = Clock.nowUs() + pacedUs(lines) + SLACK.toNanos() / 1000;
    }
  }

  /** How long these lines take at the pace that {@link #fixAfter} chose. */
  synchronized long pacedUs(Stream<Op.Create> lines) {
    return Math.round(weight(lines) * 1e6 / jobsPerSecond);
  }

  private static double weight(Stream<Op.Create> lines) {
    return lines
        .mapToDouble(it -> it.count() * (1 + (double) it.stateBytes() / BYTES_PER_JOB))
        .sum();
  }

  /** Waits for the moment, if it was fixed ahead. Returns by how much set-up has overrun it. */
  Duration await() {
    long nowUs = Clock.nowUs();
    synchronized (this) {
      timeUs = timeUs == 0 ? nowUs : timeUs;
    }
    Clock.sleepUntil(timeUs());
    return Duration.ofNanos(Math.max(0, nowUs - timeUs()) * 1000);
  }

  synchronized long timeUs() {
    return timeUs;
  }

  /** From now until a time of the run, and 1 at least. */
  long msUntil(long atMs) {
    return Math.max(1, atMs + Math.ceilDiv(timeUs() - Clock.nowUs(), 1000));
  }
}

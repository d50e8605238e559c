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
  /** Well under what a cluster can take, since a job falls due as late as its creation was slow. */
  private static final int JOBS_PER_SECOND_PER_CORE = 400;

  /** A state of this size costs about as much as one more job. */
  private static final int BYTES_PER_JOB = 16 << 10;

  /** For the last jobs to pay, and for the rest of the set-up. */
  private static final Duration SLACK = Duration.ofSeconds(10);

  /** 0 until it is fixed. */
  private long timeUs;

  /** How long it takes to create these lines' jobs at the known pace. */
  static long pacedUs(Stream<Op.Create> lines) {
    double jobs =
        lines.mapToDouble(it -> it.count() * (1 + (double) it.stateBytes() / BYTES_PER_JOB)).sum();
    int cores = Runtime.getRuntime().availableProcessors();
    return Math.round(jobs * 1e6 / JOBS_PER_SECOND_PER_CORE / cores);
  }

  /** Leaves time to create these lines' jobs, unless the moment is already fixed. */
  synchronized void fixAfter(Stream<Op.Create> lines) {
    if (timeUs == 0) {
      timeUs = Clock.nowUs() + pacedUs(lines) + SLACK.toNanos() / 1000;
    }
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

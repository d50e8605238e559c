package custody.replication;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;

/**
 * Measures the time that a thread loses: how late its tick is, less what it spent computing. So a
 * pause, a starved core and a slow disk count, and a load that any replica would have does not.
 */
final class StallMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Timers and syncs on a sound machine take this share of a tick. */
  private static final double TOLERANCE = 0.1;

  /** A stall that makes a tick this late began well before it was due, so the wait counts too. */
  private static final double LONG_STALL = 0.7;

  private final long tickNanos;
  private long readNanos;
  private long cpuNanos = -1;

  StallMeter(Duration tick) {
    tickNanos = tick.toNanos();
  }

  /** Call at each tick, on one thread. Returns the ticks lost since the last call. */
  double read() {
    long now = System.nanoTime();
    long cpu = Math.max(0, THREADS.getCurrentThreadCpuTime());
    double lost = cpuNanos < 0 ? 0 : lostTicks(now - readNanos, cpu - cpuNanos);
    readNanos = now;
    cpuNanos = cpu;
    return lost;
  }

  double lostTicks(long elapsedNanos, long computedNanos) {
    double late = (double) (elapsedNanos - computedNanos) / tickNanos - 1;
    return late > LONG_STALL ? late + 1 : Math.max(0, late - TOLERANCE);
  }
}

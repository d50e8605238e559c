package custody.replication;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says why a thread's tick is late. Its own work is no fault, since any leader would have it. Nor
 * is a wait for a core in proportion to that work: where replicas share a busy machine, the one
 * with most to do waits most. The rest is a stall: a pause, a slow disk, or real starvation.
 */
final class StallMeter {
  private static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");

  /** Timers and syncs on a sound machine take this share of a tick. */
  private static final double TOLERANCE = 0.1;

  /** A stall that makes a tick this late began well before it was due, so the wait counts too. */
  private static final double LONG_STALL = 0.7;

  /** A thread that waits for a core over this many times as long as it runs is starved. */
  private static final int FAIR_WAIT = 4;

  /** Both in ticks. The stall is part of the delay. */
  record Lateness(double delay, double stall) {}

  /** Running totals, in nanoseconds. */
  record Times(long elapsed, long computing, long collecting, long queueing) {}

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final boolean knowsQueueing = Files.isReadable(SCHEDULER);
  private final long tickNanos;
  private @Nullable Times last;

  StallMeter(Duration tick) {
    tickNanos = tick.toNanos();
  }

  /** Call at each tick, on one thread. */
  Lateness read() {
    long collectingMs = collectors.stream().mapToLong(it -> it.getCollectionTime()).sum();
    var now =
        new Times(
            System.nanoTime(),
            ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
            TimeUnit.MILLISECONDS.toNanos(collectingMs),
            queueingNanos());
    Times before = last == null ? now : last;
    last = now;
    return between(before, now);
  }

  Lateness between(Times before, Times now) {
    long computing = now.computing - before.computing;
    long delay = now.elapsed - before.elapsed - tickNanos - computing;
    long excused =
        now.collecting
            - before.collecting
            + Math.min(now.queueing - before.queueing, FAIR_WAIT * computing);
    return new Lateness(ticks(delay), ticks(delay - excused));
  }

  private double ticks(long lateNanos) {
    double late = (double) lateNanos / tickNanos;
    return late > LONG_STALL ? late + 1 : Math.max(0, late - TOLERANCE);
  }

  /** Where the kernel does not say, every wait for a core is a stall. */
  private long queueingNanos() {
    try {
      return knowsQueueing
          ? Long.parseLong(Splitter.on(' ').splitToList(Files.readString(SCHEDULER)).get(1))
          : 0;
    } catch (IOException _) {
      // It may be out of file descriptors for the moment.
      return last == null ? 0 : last.queueing;
    }
  }
}

package custody.replication;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says where a thread's time went between two ticks. A stall is lateness that neither its work, the
 * collector nor a wait for a core explains: a pause, or a slow disk.
 */
final class StallMeter implements Closeable {
  private static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");

  /** Timers and syncs on a sound machine take this share of a tick. */
  private static final double TOLERANCE = 0.1;

  /** A stall that makes a tick this late began well before it was due, so the wait counts too. */
  private static final double LONG_STALL = 0.7;

  /**
   * @param delay in ticks
   * @param stall in ticks, and part of the delay
   * @param working the share of the time for which it ran
   * @param waiting the share for which it waited for a core
   */
  record Lateness(double delay, double stall, double working, double waiting) {}

  /** Running totals, in nanoseconds. */
  record Times(long elapsed, long computing, long collecting, long queueing) {}

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final ByteBuffer line = ByteBuffer.allocateDirect(64);
  private final long tickNanos;
  private volatile @Nullable FileChannel scheduler;
  private @Nullable Times last;

  StallMeter(Duration tick) {
    tickNanos = tick.toNanos();
  }

  /** Call at each tick, on one thread. */
  Lateness read() {
    long collectingMs = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      collectingMs += collector.getCollectionTime();
    }
    var now =
        new Times(
            System.nanoTime(),
            threads.getCurrentThreadCpuTime(),
            TimeUnit.MILLISECONDS.toNanos(collectingMs),
            queueingNanos());
    Times before = last == null ? now : last;
    last = now;
    return between(before, now);
  }

  Lateness between(Times before, Times now) {
    long computing = now.computing - before.computing;
    long queueing = now.queueing - before.queueing;
    long elapsed = Math.max(tickNanos, now.elapsed - before.elapsed);
    long delay = elapsed - tickNanos - computing;
    long stall = delay - queueing - (now.collecting - before.collecting);
    return new Lateness(
        ticks(delay), ticks(stall), share(computing, elapsed), share(queueing, elapsed));
  }

  /** The totals are read one after another, and the thread may lose its core between two. */
  private static double share(long partNanos, long elapsedNanos) {
    return Math.clamp((double) partNanos / elapsedNanos, 0.0, 1.0);
  }

  private double ticks(long lateNanos) {
    double late = (double) lateNanos / tickNanos;
    return late > LONG_STALL ? late + 1 : Math.max(0, late - TOLERANCE);
  }

  @Override
  public void close() throws IOException {
    FileChannel open = scheduler;
    if (open != null) {
      open.close();
    }
  }

  /** The file's second number. Where the kernel does not say, every wait for a core is a stall. */
  private long queueingNanos() {
    try {
      FileChannel open = last == null ? FileChannel.open(SCHEDULER) : scheduler;
      scheduler = open;
      if (open == null || open.read(line.clear(), 0) <= 0) {
        return 0;
      }
    } catch (IOException _) {
      return last == null ? 0 : last.queueing;
    }
    byte[] bytes = new byte[line.flip().remaining()];
    line.get(bytes);
    String text = new String(bytes, US_ASCII);
    return Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10);
  }
}

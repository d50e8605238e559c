package custody.cli.e2e;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/**
 * A clock that slows down as much as the machine does, so that a test can bound a delay which a
 * busy machine would stretch.
 *
 * <p>Each tick sleeps, computes and syncs a file. This is the wall clock while the computing takes
 * up to three times as long as it would alone. If that takes six times as long, the clock runs at
 * half speed. It stands still during the sync.
 */
final class FairClock implements AutoCloseable {
  private static final long SLEEP_NANOS = MILLISECONDS.toNanos(90);
  private static final long WORK_NANOS = MILLISECONDS.toNanos(10);
  private static final double TOLERATED_SLOWDOWN = 3;

  private final Path scratch;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  /** By the wall clock's time at the end of each tick, the milliseconds that it counts for. */
  private final NavigableMap<Long, Double> ticks = new ConcurrentSkipListMap<>();

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> ticking;

  /** The file must be on the disk that the system under test uses. */
  FairClock(Path scratch) throws IOException {
    this.scratch = Files.createFile(scratch);
    ticking = timer.scheduleWithFixedDelay(this::tick, 0, 1, NANOSECONDS);
  }

  /** How far it ran between two times of the wall clock, to within a tick. */
  long betweenMs(long fromMs, long toMs) {
    if (ticking.isDone()) {
      throw new AssertionError("the clock has stopped", ticking.exceptionNow());
    }
    var between = ticks.subMap(fromMs, Math.max(fromMs, toMs)).values();
    return Math.round(between.stream().mapToDouble(it -> it).sum());
  }

  private void tick() {
    long wakeNanos = System.nanoTime() + SLEEP_NANOS;
    Uninterruptibles.sleepUninterruptibly(SLEEP_NANOS, NANOSECONDS);
    long untilCpuNanos = threads.getCurrentThreadCpuTime() + WORK_NANOS;
    while (threads.getCurrentThreadCpuTime() < untilCpuNanos) {
      Thread.onSpinWait();
    }
    long tookNanos = System.nanoTime() - wakeNanos;
    double speed = Math.min(1, TOLERATED_SLOWDOWN * WORK_NANOS / tookNanos);
    try {
      Files.write(scratch, new byte[1], WRITE, SYNC);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ticks.put(System.currentTimeMillis(), speed * (SLEEP_NANOS + tookNanos) / 1e6);
  }

  @Override
  public void close() {
    timer.close();
  }
}

package baseline;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The two experiments: steady open-loop traffic, and a drain. */
final class Workload {
  private static final long SECOND = 1_000_000_000L;
  private static final int DRAIN_WINDOW = 32_768;

  private record Cpu(double servers, double driver) {}

  private final Options options;
  private final List<Zone> zones;
  private final Custody custody;
  private final SplittableRandom random;
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicLong admitted = new AtomicLong();
  private long skipped;
  private volatile @Nullable Throwable failure;

  Workload(Options options, List<Zone> zones) {
    this.options = options;
    this.zones = zones;
    custody = new Custody(zones, options, options.jobs + (options.drain ? Traffic.SPARE_JOBS : 0));
    random = new SplittableRandom(options.seed);
  }

  /** Adds the figures to {@code report}, and returns whether the final check passed. */
  boolean run(Map<String, Object> report) throws InterruptedException, TimeoutException {
    if (options.drain) {
      drain(report);
    } else {
      steady(report);
    }
    return custody.check();
  }

  private void steady(Map<String, Object> report) throws InterruptedException, TimeoutException {
    custody.createJobs(id -> id % options.zones);
    var traffic = new Traffic(options.zones, options.jobs, options.zipf, options.seed);
    long start = System.nanoTime();
    traffic.warmUp(options.warmup, options.rate, mover(start, 0, new ConcurrentHistogram(3)));

    var micros = new ConcurrentHistogram(3);
    long admittedBefore = admitted.get();
    Cpu before = cpu();
    skipped = 0;
    traffic.offer(options.seconds, options.rate, mover(start, 0, micros));
    long admittedInWindow = admitted.get() - admittedBefore;
    Cpu after = cpu();
    awaitIdle();

    report.put("zipf", options.zipf);
    report.put("seconds", options.seconds);
    report.put("offered_per_s", options.rate);
    report.put("moves_per_s", admittedInWindow / options.seconds);
    report.put("moves", micros.getTotalCount());
    report.put("skipped", skipped);
    report.put("p50_ms", micros.getValueAtPercentile(50) / 1e3);
    report.put("p99_ms", micros.getValueAtPercentile(99) / 1e3);
    report.put("max_ms", micros.getMaxValue() / 1e3);
    reportCpu(report, before, after, admittedInWindow);
  }

  private void drain(Map<String, Object> report) throws InterruptedException, TimeoutException {
    custody.createJobs(_ -> 0);
    new Traffic(options.zones, Traffic.SPARE_JOBS, 0, options.seed)
        .warmUp(
            options.warmup,
            Traffic.SPARE_MOVES_PER_SECOND,
            mover(System.nanoTime(), options.jobs, new ConcurrentHistogram(3)));
    awaitIdle();

    var window = new Semaphore(DRAIN_WINDOW);
    var lastAdmission = new AtomicLong();
    Cpu before = cpu();
    long start = System.nanoTime();
    for (int id = 0; id < options.jobs; id++) {
      if (!window.tryAcquire(60, TimeUnit.SECONDS)) throw new TimeoutException("the drain stalled");
      move(
          id,
          random.nextInt(1, options.zones),
          () -> lastAdmission.accumulateAndGet(System.nanoTime() - start, Math::max),
          window::release);
    }
    awaitIdle();

    double seconds = lastAdmission.get() / 1e9;
    report.put("drain_s", seconds);
    report.put("closed_s", (System.nanoTime() - start) / 1e9);
    report.put("moves_per_s", Math.round(options.jobs / seconds));
    reportCpu(report, before, cpu(), options.jobs);
  }

  /** Makes each move when it is due, and times it from then. */
  private Traffic.Mover mover(long start, int firstJob, Histogram micros) {
    return (atSeconds, job, hops) -> {
      long due = start + (long) (atSeconds * SECOND);
      for (long wait; (wait = due - System.nanoTime()) > 0; ) LockSupport.parkNanos(wait);
      if (custody.isMoving(firstJob + job)) {
        skipped++;
      } else {
        move(
            firstJob + job,
            hops,
            () -> micros.recordValue((System.nanoTime() - due) / 1_000),
            () -> {});
      }
    };
  }

  private void move(int id, int hops, Runnable onAdmitted, Runnable onEnded) {
    throwIfFailed();
    open.incrementAndGet();
    var _ =
        custody
            .move(
                id,
                hops,
                () -> {
                  admitted.incrementAndGet();
                  onAdmitted.run();
                })
            .whenComplete((_, error) -> {
              if (error != null) failure = error;
              onEnded.run();
              open.decrementAndGet();
            });
  }

  private void awaitIdle() throws InterruptedException, TimeoutException {
    long deadline = System.nanoTime() + 120 * SECOND;
    while (open.get() > 0 && failure == null) {
      if (System.nanoTime() > deadline) throw new TimeoutException(open + " moves never ended");
      Thread.sleep(1);
    }
    throwIfFailed();
  }

  private void throwIfFailed() {
    if (failure != null)
      throw new IllegalStateException("a move failed: " + failure.getMessage(), failure);
  }

  private Cpu cpu() {
    return new Cpu(
        zones.stream().mapToDouble(Zone::cpuSeconds).sum(),
        Zone.cpuSeconds(ProcessHandle.current()));
  }

  private static void reportCpu(Map<String, Object> report, Cpu before, Cpu after, long moves) {
    double thousands = Math.max(moves, 1) / 1e3;
    double driver = (after.driver - before.driver) / thousands;
    report.put("cpu_s_per_1000", (after.servers - before.servers) / thousands + driver);
    report.put("driver_cpu_s_per_1000", driver);
  }
}

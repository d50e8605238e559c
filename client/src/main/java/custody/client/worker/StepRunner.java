package custody.client.worker;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the tasks of one kind of job on threads of its own, so that other kinds never wait for
 * it. One thread usually does them all; more join when there is a backlog or a step is stuck.
 *
 * <p>Only the worker's thread calls it.
 */
final class StepRunner implements AutoCloseable {
  static final long CHECK_EVERY_MS = 50;

  /** Java cannot end a thread that ignores interrupts, so those count for as long as they run. */
  static final int MAX_THREADS = 256;

  private static final int RESULTS_PER_WAKE = 512;
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final Job job;
  private final Duration timeout;
  private final Runnable wake;
  private final ExecutorService threads;
  private final Backlog tasks = new Backlog();
  private final Queue<Computed> results = new ConcurrentLinkedQueue<>();
  private final List<Lane> lanes = new ArrayList<>();
  private long checkAtMs;

  /** {@code wake} is called, on any thread, when it is worth polling. */
  StepRunner(Job job, Duration timeout, Runnable wake) {
    this.job = job;
    this.timeout = timeout;
    this.wake = wake;
    this.threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("step-" + job.kind() + "-", 1).factory());
  }

  void add(Task task) {
    tasks.add(task);
  }

  /** Hands over the results that are ready. */
  void collect(Consumer<Computed> onComputed) {
    for (Computed result = results.poll(); result != null; result = results.poll()) {
      onComputed.accept(result);
    }
  }

  /** Starts threads for waiting tasks and gives up on hung ones. Returns when to call again. */
  long supervise(long nowMs) {
    lanes.removeIf(lane -> lane.ended);
    if (lanes.isEmpty()) {
      checkAtMs = nowMs + CHECK_EVERY_MS;
    }
    boolean checking = nowMs >= checkAtMs;
    if (checking) {
      checkAtMs = nowMs + CHECK_EVERY_MS;
      lanes.forEach(Lane::check);
    }
    if (!tasks.isEmpty()) {
      staff(checking);
    }
    return lanes.isEmpty() ? Long.MAX_VALUE : checkAtMs;
  }

  private void staff(boolean checking) {
    long lost = lanes.stream().filter(lane -> lane.abandoned).count();
    long stuck = lanes.stream().filter(lane -> lane.stuckMs > 0).count();
    long moving = lanes.size() - stuck;
    if (lost == MAX_THREADS) {
      for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
        fail(task, "every thread for this kind is held by a step that hangs: restart the worker");
      }
      return;
    }
    long wanted = moving == 0 || (checking && moving < CORES) ? 1 : 0;
    if (checking) {
      // Doubling gets past a crowd of hanging jobs in a few checks.
      wanted = Math.max(wanted, stuck - lost);
    }
    for (; wanted > 0 && lanes.size() < MAX_THREADS; wanted--) {
      var lane = new Lane();
      lanes.add(lane);
      lane.future = threads.submit(lane::drain);
    }
  }

  private void fail(Task task, String problem) {
    results.add(new Computed.Failed(task, problem));
    wake.run();
  }

  @Override
  public void close() {
    tasks.clear();
    threads.shutdownNow();
  }

  /** One thread's turn at the queue. It stands in for the job, to see each call begin. */
  private final class Lane implements Job {
    private record Call(Task task, long number) {}

    private volatile @Nullable Call call;
    private volatile boolean abandoned;
    private volatile boolean ended;

    // The lane's own thread uses this.
    private @Nullable Task task;

    // The worker's thread uses these.
    private @Nullable Future<?> future;
    private @Nullable Call lastSeen;
    private long stuckMs;

    void drain() {
      try {
        for (int done = 1; !abandoned && (task = tasks.poll()) != null; done++) {
          Computed result = task.compute(this);
          call = null;
          results.add(result);
          Thread.interrupted(); // A job may have left the flag set, and the next must not see it.
          if (done % RESULTS_PER_WAKE == 0) {
            wake.run();
          }
        }
      } catch (Throwable e) {
        if (task != null) {
          fail(task, "a step threw an exception that itself threw " + e.getClass().getName());
        }
      } finally {
        ended = true;
        wake.run();
      }
    }

    @Override
    public String kind() {
      return job.kind();
    }

    @Override
    public Step step(ByteString state, long number) throws Exception {
      call = task == null ? null : new Call(task, number);
      return job.step(state, number);
    }

    /** Counts checks rather than reading a clock, so a paused process does not blame its jobs. */
    @SuppressWarnings("ReferenceEquality") // Equal calls are still two calls.
    void check() {
      Call now = call;
      if (abandoned) {
        return;
      }
      stuckMs = now != null && now == lastSeen ? stuckMs + CHECK_EVERY_MS : 0;
      lastSeen = now;
      if (now != null && future != null && stuckMs >= timeout.toMillis()) {
        abandoned = true;
        fail(
            now.task(),
            "step %d hung for %d ms: fix it, or raise the worker's step_timeout_ms"
                .formatted(now.number(), timeout.toMillis()));
        future.cancel(true);
      }
    }
  }
}

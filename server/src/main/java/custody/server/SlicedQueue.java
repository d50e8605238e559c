package custody.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Runs one client's tasks on the loop, in order, and lets the loop's other tasks go first after
 * each millisecond. A move needs the loop several times. If a flood of requests stood in the loop's
 * own queue, each accepted move would wait behind that flood every time.
 */
final class SlicedQueue implements Executor {
  static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

  private final Executor loop;
  private final LongSupplier nanos;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  SlicedQueue(Executor loop, LongSupplier nanos) {
    this.loop = loop;
    this.nanos = nanos;
  }

  /** From any thread. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    schedule();
  }

  private void schedule() {
    if (!tasks.isEmpty() && isScheduled.compareAndSet(false, true)) {
      loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long began = nanos.getAsLong();
    for (Runnable task = tasks.poll(); task != null; ) {
      task.run();
      task = nanos.getAsLong() - began < SLICE_NANOS ? tasks.poll() : null;
    }
    isScheduled.set(false);
    schedule();
  }
}

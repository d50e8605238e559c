package custody.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Gives one stream's tasks to the loop in order, one slice of time at a time. However much a stream
 * has sent, other streams and the log's entries wait for only one slice.
 *
 * <p>A slice is not one message, since a stream of small ones would then fall ever further behind
 * whenever the loop's other tasks are long.
 */
final class OneAtATime implements Executor {
  /** A slice ends with the task that passes this. */
  static final long SLICE_NANOS = MICROSECONDS.toNanos(500);

  private final Executor loop;
  private final LongSupplier clockNanos;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();

  OneAtATime(Executor loop, LongSupplier clockNanos) {
    this.loop = loop;
    this.clockNanos = clockNanos;
  }

  @Override
  public void execute(Runnable task) {
    waiting.add(task);
    if (unfinished.getAndIncrement() == 0) {
      loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    long beganNanos = clockNanos.getAsLong();
    do {
      waiting.remove().run();
      if (unfinished.decrementAndGet() == 0) {
        return;
      }
    } while (clockNanos.getAsLong() - beganNanos < SLICE_NANOS);
    loop.execute(this::runSlice);
  }
}

package custody.server;

import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Has a thread rest after each task for which it had to wait for a core, since moves are then
 * waiting too. With a core to spare it never rests. A lower priority would not do: every other
 * thread waits for this one at each of the collector's pauses.
 */
record Yielding(
    Executor thread, LongSupplier clockNanos, LongSupplier waitedNanos, LongConsumer rest)
    implements Executor {
  private static final int REST_FOR_EACH_WAIT = 20;

  /** So an audit ends however busy the machine is. */
  private static final int MOST_REST_FOR_EACH_RUN = 4;

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> {
      long began = clockNanos.getAsLong();
      long waitedBefore = waitedNanos.getAsLong();
      task.run();
      long waited = waitedNanos.getAsLong() - waitedBefore;
      long ran = clockNanos.getAsLong() - began - waited;
      rest.accept(Math.min(REST_FOR_EACH_WAIT * waited, MOST_REST_FOR_EACH_RUN * ran));
    });
  }
}

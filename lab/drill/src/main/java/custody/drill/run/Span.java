package custody.drill.run;

import custody.drill.scenario.Op;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Decides how long the outages of one fault line last. Thread-safe. */
final class Span {
  /** It catches a hang, and is no measure of speed. */
  static final long PATIENCE_US = 120_000_000;

  private static final long POLL_INTERVAL_US = 500_000;

  private final Op.Fault fault;
  private final long patienceUs;
  private final Consumer<String> onProblem;
  private final Semaphore begun = new Semaphore(0);
  private volatile boolean isMoved;

  Span(Op.Fault fault, long patienceUs, Consumer<String> onProblem) {
    this.fault = fault;
    this.patienceUs = patienceUs;
    this.onProblem = onProblem;
  }

  /** The move that {@code until} names has been answered. */
  void onMoved() {
    isMoved = true;
  }

  /** Blocks until each outage is in force, or one has failed. */
  void awaitBeginning(List<? extends CompletableFuture<?>> outages) {
    for (CompletableFuture<?> outage : outages) {
      var _ = outage.whenComplete((_, _) -> begun.release());
    }
    begun.acquireUninterruptibly(outages.size());
  }

  /** Blocks until an outage that is now in force, and harms no replica, is to be mended. */
  void last(long beginUs) {
    last(beginUs, () -> false, Clock::sleepUntil);
  }

  /**
   * Blocks until an outage that is now in force is to be mended.
   *
   * @param keepUntil keeps the outage going until the time that it is given
   */
  void last(long beginUs, BooleanSupplier hasHandedOver, LongConsumer keepUntil) {
    begun.release();
    keepUntil.accept(beginUs + fault.forMs() * 1000);
    BooleanSupplier isOver =
        switch (fault.until()) {
          case "" -> () -> true;
          case Op.Fault.HANDOVER -> hasHandedOver;
          default -> () -> isMoved;
        };
    long deadlineUs = Clock.nowUs() + patienceUs;
    while (!isOver.getAsBoolean()) {
      if (Clock.nowUs() > deadlineUs) {
        onProblem.accept("the fault was mended, though it still waited for " + fault.until() + ".");
        return;
      }
      keepUntil.accept(Clock.nowUs() + POLL_INTERVAL_US);
    }
  }
}

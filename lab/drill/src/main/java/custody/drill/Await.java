package custody.drill;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Polls for a condition, for a bounded time. */
public final class Await {
  private Await() {}

  /** Returns once nothing is in the way, or throws with what still is. */
  public static void until(
      Duration patience, Duration interval, Supplier<Optional<String>> obstacle) {
    Optional<String> left = poll(patience, interval, obstacle, Optional::isEmpty);
    if (left.isPresent()) {
      throw gaveUp(patience, left.get());
    }
  }

  /** Returns the first value that an attempt gives, or throws with {@code obstacle}. */
  public static <T> T value(
      Duration patience, Duration interval, Supplier<Optional<T>> attempt, String obstacle) {
    return poll(patience, interval, attempt, Optional::isPresent)
        .orElseThrow(() -> gaveUp(patience, obstacle));
  }

  /** Returns the first result that is good enough, or else the last. */
  public static <T> T poll(
      Duration patience, Duration interval, Supplier<T> attempt, Predicate<T> goodEnough) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    T result = attempt.get();
    while (!goodEnough.test(result) && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(interval);
      result = attempt.get();
    }
    return result;
  }

  private static DrillException gaveUp(Duration patience, String obstacle) {
    return new DrillException("Gave up after " + patience.toSeconds() + " s: " + obstacle);
  }
}

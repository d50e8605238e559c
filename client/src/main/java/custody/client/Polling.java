package custody.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for something that a site tells only when it is asked. */
public final class Polling {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private Polling() {}

  /** Returns the first answer that will do or, once the patience has run out, the last. */
  public static <T> T until(Supplier<T> ask, Predicate<T> willDo, Duration patience) {
    long beganNanos = System.nanoTime();
    T answer = ask.get();
    while (!willDo.test(answer)
        && Duration.ofNanos(System.nanoTime() - beganNanos).compareTo(patience) < 0) {
      Uninterruptibles.sleepUninterruptibly(PAUSE);
      answer = ask.get();
    }
    return answer;
  }
}

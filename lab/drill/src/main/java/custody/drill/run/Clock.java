package custody.drill.run;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** Unix microseconds that never jump, even if the machine's clock is set during a drill. */
final class Clock {
  private static final long ORIGIN_US = originUs();

  private static long originUs() {
    Instant now = Instant.now();
    long nanos = System.nanoTime();
    return ChronoUnit.MICROS.between(Instant.EPOCH, now) - nanos / 1000;
  }

  private Clock() {}

  static long nowUs() {
    return ORIGIN_US + System.nanoTime() / 1000;
  }

  static void sleepUntil(long timeUs) {
    for (long leftUs; (leftUs = timeUs - nowUs()) > 0; ) {
      LockSupport.parkNanos(leftUs * 1000);
    }
  }
}

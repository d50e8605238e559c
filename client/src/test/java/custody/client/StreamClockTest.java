package custody.client;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StreamClockTest {
  private static final long ACCEPTED = -SECONDS.toNanos(7);

  private final StreamClock clock = new StreamClock(ACCEPTED);

  @Test
  void aDeadlineGoesByTheLastReadingHoweverTheClocksHaveDrifted() {
    long now = ACCEPTED + DAYS.toNanos(1);
    assertThat(clock.isTimeToAsk(now)).isTrue();
    clock.onAsked(now);
    assertThat(clock.isTimeToAsk(now)).isFalse();

    clock.onReading(DAYS.toMillis(1) - 9000, now);

    assertThat(clock.expiresMs(now + SECONDS.toNanos(4))).isEqualTo(DAYS.toMillis(1) - 5000);
  }

  @Test
  void aDeadlineAsTheStreamWasAcceptedDoesNotMeanNever() {
    assertThat(clock.expiresMs(ACCEPTED)).isPositive();
  }
}

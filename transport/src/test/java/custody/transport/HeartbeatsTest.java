package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.quic.Patience;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeartbeatsTest {
  private static final long SECOND = SECONDS.toNanos(1);

  private final Heartbeats heartbeats =
      new Heartbeats(
          new LeaderStream.Timing(Duration.ofMillis(250), Duration.ofSeconds(1)), new Patience());

  @Test
  void aFalseAlarmBuysPatienceThatWearsOff() {
    heartbeats.restart(0);
    assertThat(heartbeats.nanosUntilSuspect(0)).isEqualTo(SECOND);
    heartbeats.heard(2 * SECOND);
    assertThat(heartbeats.nanosUntilSuspect(2 * SECOND)).isEqualTo(3 * SECOND);
    for (long now = 2 * SECOND; now <= 22 * SECOND; now += SECOND / 4) {
      heartbeats.heard(now);
    }
    assertThat(heartbeats.nanosUntilSuspect(22 * SECOND)).isEqualTo(SECOND);
  }

  /** A worker's zone waits only 3 s. */
  @Test
  void aStreamThatKeepsGoingDarkWaitsNoLongerThanItsOwnerAllows() {
    var ofWorker =
        new Heartbeats(
            new LeaderStream.Timing(
                Duration.ofMillis(250), Duration.ofSeconds(1), Duration.ofSeconds(1)),
            new Patience());
    long now = 0;
    ofWorker.restart(now);
    for (int streams = 0; streams < 5; streams++) {
      long waitNanos = ofWorker.nanosUntilSuspect(now);
      assertThat(waitNanos).isLessThanOrEqualTo(2 * SECOND);
      now += waitNanos + SECOND / 100;
      ofWorker.heard(now);
    }
  }

  @Test
  void patienceIsBoundedAndANewStreamHasNone() {
    heartbeats.restart(0);
    heartbeats.heard(60 * SECOND);
    assertThat(heartbeats.nanosUntilSuspect(60 * SECOND)).isEqualTo(5 * SECOND);
    heartbeats.restart(61 * SECOND);
    assertThat(heartbeats.nanosUntilSuspect(61 * SECOND)).isEqualTo(SECOND);
  }
}

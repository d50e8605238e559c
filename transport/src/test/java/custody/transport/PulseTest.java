package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PulseTest {
  private static final long SECOND = SECONDS.toNanos(1);

  private final Pulse pulse =
      new Pulse(new LeaderStream.Timing(Duration.ofMillis(250), Duration.ofSeconds(1)));

  @Test
  void aFalseAlarmBuysPatienceThatWearsOff() {
    pulse.restart(0);
    assertThat(pulse.nanosUntilSuspect(0)).isEqualTo(SECOND);
    pulse.heard(2 * SECOND);
    assertThat(pulse.nanosUntilSuspect(2 * SECOND)).isEqualTo(3 * SECOND);
    for (long now = 2 * SECOND; now <= 22 * SECOND; now += SECOND / 4) {
      pulse.heard(now);
    }
    assertThat(pulse.nanosUntilSuspect(22 * SECOND)).isEqualTo(SECOND);
  }

  @Test
  void patienceIsBoundedAndANewStreamHasNone() {
    pulse.restart(0);
    pulse.heard(60 * SECOND);
    assertThat(pulse.nanosUntilSuspect(60 * SECOND)).isEqualTo(5 * SECOND);
    pulse.restart(61 * SECOND);
    assertThat(pulse.nanosUntilSuspect(61 * SECOND)).isEqualTo(SECOND);
  }
}

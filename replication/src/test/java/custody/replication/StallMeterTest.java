package custody.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallMeterTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a prompt tick, 53, 1, 0",
    "a thread that is kept busy, 400, 395, 0",
    "a wait for a core, 75, 5, 0.3",
    "a pause, 210, 10, 4"
  })
  void onlyTimeWithoutWorkIsLost(String what, int elapsedMs, int computedMs, double ticks) {
    var meter = new StallMeter(Duration.ofMillis(50));
    assertThat(meter.lostTicks(elapsedMs * 1_000_000L, computedMs * 1_000_000L))
        .as(what)
        .isCloseTo(ticks, within(0.001));
  }
}

package custody.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import custody.replication.StallMeter.Times;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallMeterTest {
  private static final long MS = 1_000_000;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a prompt tick,     53,   1,   0,   0, 0,   0",
    "a busy thread,    400, 395,   0,   0, 0,   0",
    "a slow sync,       75,   5,   0,   0, 0.3, 0.3",
    "a pause,          210,  10,   0,   0, 4,   4",
    "a collection,     210,  10, 150,   0, 4,   0",
    "a busy machine,   200,  50,   0, 150, 3,   0",
    "a starved thread, 200,  10,   0, 190, 3.8, 0"
  })
  void aStallIsADelayThatWorkDoesNotExplain(
      String what,
      int elapsed,
      int computing,
      int collecting,
      int queueing,
      double delay,
      double stall) {
    var lateness =
        new StallMeter(Duration.ofMillis(50))
            .between(
                new Times(0, 0, 0, 0),
                new Times(elapsed * MS, computing * MS, collecting * MS, queueing * MS));
    assertThat(lateness.delay()).as(what).isCloseTo(delay, within(0.001));
    assertThat(lateness.stall()).as(what).isCloseTo(stall, within(0.001));
    assertThat(lateness.working()).as(what).isCloseTo((double) computing / elapsed, within(0.001));
    assertThat(lateness.waiting()).as(what).isCloseTo((double) queueing / elapsed, within(0.001));
  }

  @Test
  void aWaitThatBeganAfterTheClockWasReadIsNoMoreThanTheWholeTime() {
    var lateness =
        new StallMeter(Duration.ofMillis(50))
            .between(new Times(0, 0, 0, 0), new Times(50 * MS, 0, 0, 2000 * MS));

    assertThat(lateness.waiting()).isEqualTo(1);
  }
}

package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Start;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlarmsTest {
  @ParameterizedTest
  @CsvSource({
    "false, 1, 50",
    "false, 24751, 24800",
    "false, 25001, 25250",
    "false, 60000, 60000",
    "true, 1, 1",
    "true, 51, 100"
  })
  void aRunWakesNeverEarlyAndOnlyALongSleepMuchLate(boolean arriving, long dueMs, long wakesMs) {
    var alarms = new Alarms();
    var run = new RunningJob(Start.getDefaultInstance(), "kind", 0);
    run.arriving = arriving;
    var cancelled = new RunningJob(Start.getDefaultInstance(), "kind", 0);
    cancelled.arriving = arriving;
    alarms.set(cancelled, 0, dueMs);
    alarms.set(run, 0, dueMs);
    alarms.cancel(cancelled);

    var woken = new ArrayList<RunningJob>();
    alarms.ring(wakesMs - 1, woken::add);
    assertThat(woken).isEmpty();
    alarms.ring(wakesMs, woken::add);
    assertThat(woken).containsExactly(run);
  }
}

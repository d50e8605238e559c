package custody.core.sink;

import static custody.api.Written.Result.EARLY;
import static custody.api.Written.Result.PAID;
import static custody.core.sink.PayingSink.DAY_MS;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.SinkInfo;
import custody.core.MemoryStore;
import java.util.Arrays;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** R12, when a majority of the clocks is set. Each job pays once a minute. */
final class LeapsTest {
  private static final long MINUTE_MS = 60_000;

  private PayingSink sink = new PayingSink();

  @Test
  void clocksThatWereBehindFromTheStartAndAreSetRightMakeNoStepEarly() {
    sink =
        new PayingSink(
            new MemoryStore(),
            sink.archived,
            0,
            new long[] {-DAY_MS, -DAY_MS, 0},
            Set.of(),
            Set.of(),
            false,
            1,
            2,
            3);
    begin("a");

    setClocks(0);

    assertPaysEachMinute("a", 2);
    sink = sink.restartedAs(4, 5, 6);
    assertPaysEachMinute("a", 4);
  }

  @Test
  void norIfOneIsSetAsItRestartsAndThenLeads() {
    setClocks(-DAY_MS);
    sink.skewMs[1] = 0;
    begin("a");

    sink.skewMs[0] = 0;
    sink = sink.restartedAs(4, 2, 3);

    assertPaysEachMinute("a", 2);
  }

  @Test
  void norIfTwoAreSetAsTheyRestartAndTheThirdAnswersLate() {
    sink.ledger.putTotals(SinkInfo.newBuilder().setJobs(1).build());
    begin("a");

    sink.skewMs[0] = sink.skewMs[1] = DAY_MS;
    sink.down.add(2);
    sink = sink.restartedAs(4, 5, 3);
    sink.pass(1000);
    sink.settle();
    assertThat(sink.call(step("a", 2, MINUTE_MS)).hasRefusal()).isTrue();
    sink.down.clear();
    sink.pass(1000);
    sink.settle();

    assertThat(sink.write(step("a", 2, MINUTE_MS)).getWaitMs()).isEqualTo(MINUTE_MS - 2000);
  }

  @Test
  void norIfAllAreSetWhileStoppedAndOneMachineHasNotRebooted() {
    sink = sink.restartedAs(100, 200, 300);
    begin("a");

    sink.pass(20_000);
    Arrays.fill(sink.skewMs, DAY_MS);
    sink = sink.restartedAs(400, 201, 500);

    assertThat(sink.write(step("a", 2, MINUTE_MS)).getWaitMs()).isEqualTo(40_000);
  }

  @Test
  void aReplicaThatStaysSilentIsTakenToHaveStopped() {
    begin("a");
    sink.pass(DAY_MS);
    sink.down.add(2);
    sink = sink.restartedAs(4, 5, 3);
    sink.pass(Gate.ZONES_WAIT_MS);
    sink.settle();
    assertThat(sink.write(step("a", 2, MINUTE_MS)).getResult()).isEqualTo(PAID);
  }

  @Test
  void aScheduleFromBeforeTheClocksFellBehindIsKept() {
    begin("old");
    setClocks(-DAY_MS);
    begin("new");
    sink.pass(MINUTE_MS - 1);
    setClocks(0);

    for (String job : new String[] {"old", "new"}) {
      assertThat(sink.write(step(job, 2, MINUTE_MS)).getWaitMs()).isEqualTo(1);
    }
  }

  @Test
  void clocksThatJumpAheadAndBackChangeNoStepsTime() {
    begin("a");
    setClocks(DAY_MS);
    assertPaysEachMinute("a", 2);
    setClocks(0);
    assertPaysEachMinute("a", 4);
  }

  @Test
  void aReplayAfterClocksAreSetBackWaitsOnlyForItsStep() {
    begin("a");
    setClocks(DAY_MS);
    assertPaysEachMinute("a", 2);
    sink.pass(20_000);
    setClocks(0);
    assertThat(sink.write(step("a", 3, MINUTE_MS)).getWaitMs()).isEqualTo(40_000);
  }

  @Test
  void whileClocksAreBehindAJobAsksAgainSoon() {
    begin("a");
    setClocks(-DAY_MS);
    sink.pass(MINUTE_MS);
    assertThat(sink.write(step("a", 2, MINUTE_MS)).getWaitMs()).isEqualTo(5000);
  }

  @Test
  void clocksThatStartDecadesBehindPutNoJobToSleep() {
    begin("a");
    Arrays.fill(sink.skewMs, -20_000 * DAY_MS);
    sink = sink.restartedAs(4, 5, 6);
    setClocks(0);
    assertPaysEachMinute("a", 2);
  }

  @Test
  void aSuspendedLeaderAndAnOutageMoveNoSchedule() {
    begin("a");
    sink.pass(DAY_MS);
    sink.monotonicSkewMs[0] = -DAY_MS;
    sink = sink.restarted();
    assertThat(sink.write(step("a", 2, DAY_MS)).getWaitMs()).isEqualTo(MINUTE_MS);

    sink.pass(DAY_MS);
    sink = sink.restartedAs(4, 5, 6);
    assertThat(sink.write(step("a", 3, DAY_MS)).getWaitMs()).isEqualTo(MINUTE_MS);
  }

  private void begin(String job) {
    sink.open(job);
    assertThat(sink.write(step(job, 1, MINUTE_MS)).getResult()).isEqualTo(PAID);
  }

  /** An early write makes the leader read them. */
  private void setClocks(long skewMs) {
    Arrays.fill(sink.skewMs, skewMs);
    sink.open("probe");
    sink.write(step("probe", 1, 30_000 * DAY_MS));
    sink.write(step("probe", 2, 0));
  }

  private void assertPaysEachMinute(String job, long from) {
    for (long step = from; step < from + 2; step++) {
      sink.pass(MINUTE_MS - 1);
      assertThat(sink.write(step(job, step, MINUTE_MS)).getResult()).isEqualTo(EARLY);
      sink.pass(1);
      assertThat(sink.write(step(job, step, MINUTE_MS)).getResult()).isEqualTo(PAID);
    }
  }
}

package custody.core.sink.time;

import static custody.api.Written.Result.EARLY;
import static custody.api.Written.Result.PAID;
import static custody.core.sink.PayingSink.DAY_MS;
import static custody.core.sink.PayingSink.step;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AcceptClocksRequest;
import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.api.GetSinkRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Format;
import custody.core.MemoryStore;
import custody.core.sink.Ledger;
import custody.core.sink.PayingSink;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R12, when most clocks are set, suspended or rebooted. Each job pays once a minute. */
final class WrongClocksTest {
  private static final long MINUTE_MS = 60_000;
  private static final long BELIEVED_MS = 10 * MINUTE_MS;

  private PayingSink sink = new PayingSink();

  @Test
  void clocksThatWereBehindFromTheStartAndAreSetRightMakeNoStepEarly() {
    sink =
        new PayingSink(
            new MemoryStore(),
            sink.archived,
            0,
            new long[] {-DAY_MS, -DAY_MS, 0},
            new long[3],
            Set.of(),
            Set.of(),
            1,
            2,
            3);
    begin("a");

    setClocks(0);

    assertPaysEachMinute("a", 2);
    assertThat(accept(OverdueSteps.PAY).getAcceptClocks().getAheadMs()).isEqualTo(DAY_MS);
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
  void norIfAllAreSetWhileStoppedAndOneMachineHasNotRebooted() {
    sink = sink.restartedAs(100, 200, 300);
    begin("a");

    sink.pass(20_000);
    Arrays.fill(sink.skewMs, DAY_MS);
    sink = sink.restartedAs(400, 201, 500);

    assertThat(sink.write(step("a", 2, MINUTE_MS)).getWaitMs()).isEqualTo(40_000);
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

  @ParameterizedTest
  @ValueSource(longs = {BELIEVED_MS, DAY_MS})
  void whileClocksAreBehindAJobPaysOnTime(long behindMs) {
    begin("a");
    setClocks(-behindMs);
    assertPaysEachMinute("a", 2);
  }

  @Test
  void aSuspendedLeaderAndAnOutageMoveNoSchedule() {
    begin("a");
    sink.pass(DAY_MS);
    sink.monotonicSkewMs[0] = -DAY_MS;
    sink = sink.restarted();
    assertThat(sink.write(step("a", 2, DAY_MS)).getWaitMs()).isEqualTo(MINUTE_MS);

    sink.pass(MINUTE_MS / 2);
    sink = sink.restartedAs(4, 5, 6);
    assertThat(sink.write(step("a", 3, DAY_MS)).getWaitMs()).isEqualTo(MINUTE_MS / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {BELIEVED_MS, DAY_MS})
  void aJobThatIsCreatedUnderFastClocksPaysOnOnceTheyAreRight(long aheadMs) {
    setClocks(aheadMs);
    begin("a");
    setClocks(0);

    sink.pass(MINUTE_MS - 1);
    assertThat(sink.write(step("a", 2, MINUTE_MS)).getResult()).isEqualTo(EARLY);
    sink.pass(1 + Clocks.TOLERANCE_MS);
    assertThat(sink.write(step("a", 2, MINUTE_MS)).getResult()).isEqualTo(PAID);
    assertThat(problem()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {BELIEVED_MS, DAY_MS})
  void aWriteThatIsWaitingAsTheClocksAreSetBackGetsItsTrueWait(long aheadMs) {
    begin("a");
    setClocks(aheadMs);
    sink.pass(20_000);
    Arrays.fill(sink.skewMs, 0);

    // The round that this write asks for is the first to see the change.
    Written early = sink.write(step("a", 2, MINUTE_MS));

    assertThat(early.getWaitMs()).isEqualTo(40_000);
    assertThat(early.getDueMs()).isEqualTo(sink.nowMs() + 40_000);
  }

  @Test
  void aStepThatIsDueAsTheClocksAreSetBackIsPaid() {
    begin("a");
    setClocks(BELIEVED_MS);
    sink.pass(MINUTE_MS);
    Arrays.fill(sink.skewMs, 0);

    Written paid = sink.write(step("a", 2, MINUTE_MS));

    assertThat(paid.getResult()).isEqualTo(PAID);
    assertThat(paid.getWaitMs()).isEqualTo(MINUTE_MS);
  }

  @Test
  void aReplayOfAnEarlierStepNeverWaits() {
    begin("a");
    setClocks(BELIEVED_MS);
    assertPaysEachMinute("a", 2);
    setClocks(0);
    assertThat(sink.write(step("a", 2, MINUTE_MS)).getWaitMs()).isZero();
  }

  @Test
  void afterEveryMachineWasSuspendedPaymentsGoOnWithTheTrueDate() {
    begin("a");
    sink.pass(BELIEVED_MS);
    Arrays.fill(sink.skewMs, 25_000);

    assertThat(sink.write(step("a", 2, MINUTE_MS)).getResult()).isEqualTo(PAID);
    assertThat(sink.payment("a", 2).getTimeMs()).isEqualTo(sink.nowMs() + 25_000);
    assertThat(problem()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {365 * DAY_MS, -365 * DAY_MS})
  void aJumpOfOverAnHourDatesNoPaymentUntilItIsAccepted(long jumpMs) {
    begin("a");
    setClocks(jumpMs);
    assertPaysEachMinute("a", 2);
    assertThat(sink.payment("a", 3).getTimeMs() - sink.nowMs()).isBetween(0L, 1000L);
    assertThat(problem()).contains("pays on time", "`custody clocks accept`");

    assertThat(accept(OverdueSteps.PAY).getAcceptClocks().getAheadMs()).isEqualTo(jumpMs);
    sink = sink.restarted();

    assertThat(problem()).isEmpty();
    assertPaysEachMinute("a", 4);
    assertThat(sink.payment("a", 5).getTimeMs()).isEqualTo(sink.nowMs() + jumpMs);
    assertThat(accept(OverdueSteps.PAY).getAcceptClocks().getAheadMs()).isZero();
  }

  @Test
  void aMachineThatWasSuspendedForLongSetsNoScheduleBackWhenTheOthersReboot() {
    sink.open("a");
    sink.write(step("a", 1, DAY_MS + MINUTE_MS));
    sink.down.add(2);
    sink.pass(DAY_MS);
    sink.settle();

    sink.down.clear();
    sink.monotonicSkewMs[2] = -DAY_MS;
    sink = sink.restartedAs(4, 5, 3);

    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(MINUTE_MS);
  }

  @Test
  void monotonicClocksThatAllRunFastMakeNoStepEarly() {
    sink.open("a");
    sink.write(step("a", 1, DAY_MS));
    for (int minute = 1; minute < 24 * 60; minute++) {
      sink.pass(MINUTE_MS);
      Arrays.fill(sink.monotonicSkewMs, 6L * minute);
      sink.settle();
    }
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(MINUTE_MS);
  }

  @Test
  void wallClocksThatCreepAheadMakeNoStepOverASecondEarly() {
    sink.down.add(2);
    sink.open("a");
    sink.write(step("a", 1, 61 * MINUTE_MS));
    for (int minute = 1; minute <= 60; minute++) {
      sink.pass(MINUTE_MS);
      Arrays.fill(sink.skewMs, 700L * minute);
      sink.settle();
    }
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isBetween(MINUTE_MS - 1000, MINUTE_MS);
  }

  @Test
  void norIfTheyWereALittleBehindAsTheScheduleBegan() {
    setClocks(-900);
    begin("a");
    setClocks(900);
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(MINUTE_MS);
  }

  @Test
  void norIfTheMachinesRebootInTurnMeanwhile() {
    sink.open("a");
    sink.write(step("a", 1, 61 * MINUTE_MS));
    for (int minute = 1; minute <= 60; minute++) {
      sink.pass(MINUTE_MS);
      Arrays.fill(sink.skewMs, 300L * minute);
      sink.processes[minute % 3] = 3L + minute;
      sink = sink.restarted();
    }
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isBetween(MINUTE_MS - 1000, MINUTE_MS);
  }

  /** That is chrony's limit of a twelfth. Each minute, 30 ms pass for an oscillator's drift. */
  @Test
  void clocksThatNtpSpeedsUpMoveAStepByNoMoreThanAnOscillatorDrifts() {
    assertThat(lateMsAfterSlewing(5000)).isBetween(-700L, 700L);
  }

  /** They read as fast oscillators do under a time server that is right. */
  @Test
  void thoseThatItSlowsDownDelayAStepByAsMuch() {
    assertThat(lateMsAfterSlewing(-5000)).isEqualTo(20 * 5000);
  }

  private long lateMsAfterSlewing(long eachMinuteMs) {
    sink = sink.restartedAs(100, 200, 300);
    sink.pass(30 * DAY_MS);
    sink.open("a");
    sink.write(step("a", 1, 21 * MINUTE_MS));
    for (int minute = 1; minute <= 20; minute++) {
      sink.pass(MINUTE_MS);
      Arrays.fill(sink.skewMs, eachMinuteMs * minute);
      Arrays.fill(sink.monotonicSkewMs, eachMinuteMs * minute);
      sink.adjusted.setSlewedMs(eachMinuteMs * minute);
      sink = sink.restartedAs(100L + minute / 5, 200L + minute / 5, 300L + minute / 5);
    }
    return sink.write(step("a", 2, 0)).getWaitMs() - MINUTE_MS;
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void noFormatLetsSlewingAddUpAcrossElections(int format) {
    startWith(new Format(format));
    sink.open("a");
    sink.write(step("a", 1, 4 * MINUTE_MS));
    for (int round = 1; round <= 300; round++) {
      slewAheadFor(600);
      sink.settle();
      sink = round % 75 == 0 ? sink.restarted() : sink;
    }
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isBetween(MINUTE_MS - 700, MINUTE_MS);
  }

  @Test
  void slewingWhileAShardHasNoLeaderMakesNoStepEarlyFromTheMomentItIsFinalized() {
    startWith(new Format(5));
    var _ = sink.state.apply(new Committed(Format.NEWEST.entry(0)));
    assertOnTimeAfterSlewingWithNoLeader();
  }

  @Test
  void norBeforeThat() {
    startWith(new Format(5));
    assertOnTimeAfterSlewingWithNoLeader();
  }

  private void assertOnTimeAfterSlewingWithNoLeader() {
    begin("a");
    slewAheadFor(36_000);
    sink = sink.restarted();
    assertThat(sink.write(step("a", 2, 0)).getWaitMs())
        .as("the wait after slewing")
        .isBetween(23_900L, 24_000L);
  }

  private void slewAheadFor(long ms) {
    sink.pass(ms);
    long slewedMs = sink.adjusted.getSlewedMs() + ms / 12;
    Arrays.fill(sink.skewMs, slewedMs);
    Arrays.fill(sink.monotonicSkewMs, slewedMs);
    sink.adjusted.setSlewedMs(slewedMs);
  }

  @Test
  void slowOscillatorsThatNtpCorrectsMakeNoStepLate() {
    sink.open("a");
    sink.write(step("a", 1, DAY_MS));
    for (int minute = 1; minute < 24 * 60; minute++) {
      sink.pass(MINUTE_MS);
      sink.adjusted.setSlewedMs(6L * minute);
      sink.settle();
    }
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(MINUTE_MS);
  }

  @Test
  void fastOscillatorsThatNtpCorrectsMakeNoStepEarly() {
    sink.open("a");
    sink.write(step("a", 1, 61 * MINUTE_MS));
    for (int minute = 1; minute <= 60; minute++) {
      sink.pass(MINUTE_MS);
      sink.adjusted.setSlewedMs(-600L * minute);
      sink.settle();
    }
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(MINUTE_MS);
  }

  @Test
  void clonesOfOneRunningMachineDoNotShareAnOrigin() {
    assertThat(lateMsAfterRestartingClones(Format.NEWEST)).isZero();
  }

  @Test
  void beforeFormat6TheyShareTheOneThatPaysNothingEarly() {
    assertThat(lateMsAfterRestartingClones(new Format(5))).isBetween(0L, 30_000L);
  }

  /** With one replica down, no process is known to have ended. */
  @ParameterizedTest(name = "the replicas share a boot: {0}")
  @ValueSource(booleans = {true, false})
  void noRestartTakesTheStaleOriginOfAnEarlierProcess(boolean shareABoot) {
    long apart = shareABoot ? 10 : 100;
    startWith(new Format(5));
    sink = sink.restartedAs(100, 100 + apart, 100 + 2 * apart);
    if (!shareABoot) {
      sink.down.add(2);
    }
    sink = sink.restartedAs(101, 101 + apart, 101 + 2 * apart);
    begin("a");
    sink.pass(16_000);
    Arrays.fill(sink.monotonicSkewMs, -15_000);
    sink.adjusted.setSuspendedMs(15_000);
    sink.settle();

    sink = sink.restartedAs(102, 102 + apart, 102 + 2 * apart);

    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(44_000);
  }

  private long lateMsAfterRestartingClones(Format format) {
    long[] sinceCloningMs = {30_000, 30_000, 0};
    sink =
        new PayingSink(
            rowsOf(format),
            sink.archived,
            0,
            new long[3],
            sinceCloningMs,
            Set.of(),
            Set.of(),
            101,
            102,
            103);
    begin("a");
    sink = sink.restartedAs(104, 105, 103);
    return sink.write(step("a", 2, 0)).getWaitMs() - MINUTE_MS;
  }

  @Test
  void aLeaderThatFreezesWhileItLearnsRebootedClocksLosesNoTime() {
    begin("a");
    setClocks(DAY_MS);
    sink.processes[1] = 4;
    sink.processes[2] = 5;
    sink.down.addAll(List.of(1, 2));
    sink.pass(1000);
    sink.settle();
    // The round's question leaves only as the leader wakes. It ignores answers to earlier rounds.
    sink.pass(5000);
    sink.down.clear();
    LongStream.rangeClosed(1, 20).forEach(sink::ask);
    sink.settle();

    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(MINUTE_MS - 6000);
  }

  @Test
  void oneMachineThatKeepsRebootingCostsTheOthersNoCount() {
    begin("a");
    setClocks(DAY_MS);
    for (int process = 4; process < 50; process++) {
      sink.processes[2] = process;
      sink.pass(200);
      sink.settle();
    }
    assertThat(sink.write(step("a", 2, 0)).getWaitMs()).isEqualTo(MINUTE_MS - 46 * 200L);
    assertThat(problem()).contains("pays on time");
  }

  @Test
  void norOneThatTheLeaderHasYetToHear() {
    sink = sink.restartedAs(100, 200, 300);
    sink.down.add(2);
    sink = sink.restarted();
    for (int process = 201; process < 250; process++) {
      sink.processes[1] = process;
      sink.pass(200);
      sink.settle();
    }
    assertThat(requireNonNull(sink.ledger.note()).getProcessesList())
        .anyMatch(it -> it.getId() == 300);
  }

  @ParameterizedTest
  @ValueSource(longs = {BELIEVED_MS, DAY_MS})
  void format4TakesNoJumpBackSinceThatWouldStopEveryJob(long backMs) {
    startWith(Format.V4);
    begin("a");
    setClocks(-backMs);

    Reply refused = accept(OverdueSteps.OVERDUE_STEPS_UNSPECIFIED);

    assertPaysEachMinute("a", 2);
    assertThat(refused.getRefusal().getMessage()).contains("`custody finalize sink`");
    assertThat(problem()).contains("`custody finalize sink`", "`custody clocks accept`");

    var _ = sink.state.apply(new Committed(Format.NEWEST.entry(0)));
    assertThat(problem()).doesNotContain("finalize");
    assertThat(accept(OverdueSteps.OVERDUE_STEPS_UNSPECIFIED).getAcceptClocks().getAheadMs())
        .isEqualTo(-backMs);
    assertPaysEachMinute("a", 4);
  }

  @Test
  void format4AcceptsAJumpAhead() {
    startWith(Format.V4);
    begin("a");
    setClocks(DAY_MS);

    assertThat(accept(OverdueSteps.OVERDUE_STEPS_UNSPECIFIED).getAcceptClocks().getAheadMs())
        .isEqualTo(DAY_MS);
    assertPaysEachMinute("a", 2);
  }

  private void startWith(Format format) {
    sink = new PayingSink(rowsOf(format), new HashMap<>(), 0);
  }

  private static MemoryStore rowsOf(Format format) {
    var rows = new MemoryStore();
    var _ = new SinkState(Shard.WHOLE, new Ledger(rows)).apply(new Committed(format.entry(0)));
    rows.writeHeldBack();
    return rows;
  }

  private Reply accept(OverdueSteps overdue) {
    return ask(
        Request.newBuilder().setAcceptClocks(AcceptClocksRequest.newBuilder().setOverdue(overdue)));
  }

  private String problem() {
    return ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()))
        .getGetSink()
        .getClockProblem();
  }

  private Reply ask(Request.Builder request) {
    List<Reply> replies = sink.ask(request);
    sink.settle();
    return replies.getFirst();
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

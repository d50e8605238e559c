package custody.core.sink.time;

import static custody.api.AcceptClocksRequest.OverdueSteps.OVERDUE_STEPS_UNSPECIFIED;
import static custody.core.sink.PayingSink.DAY_MS;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AcceptClocksRequest;
import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.ExcuseZonesRequest;
import custody.api.GetSinkRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.core.Committed;
import custody.core.Format;
import custody.core.MemoryStore;
import custody.core.rows.TrustRow;
import custody.core.sink.Ledger;
import custody.core.sink.PayingSink;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import custody.knownbug.KnownBug;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import java.security.KeyPair;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R12, when most of a shard's machines lose count, and it asks its three zones for the time. */
final class LostCountTest {
  private static final long MINUTE_MS = 60_000;
  private static final long DELAY_MS = 30 * DAY_MS;
  private static final long PROBE_MS = 500;

  private final class Zone {
    final String name;
    final NoteSigner root;
    final String roster;
    long wallAheadMs;
    long countAheadMs;
    int roundTripMs;
    boolean isOld;

    /** The shard's count less the true time, if its leader has been told. */
    long gapMs;

    long notedMs;
    boolean isTold;
    long testimony;

    Zone(String name) {
      KeyPair keys = Ed25519.generate();
      this.name = name;
      this.root = new NoteSigner(name, keys.getPrivate(), keys.getPublic());
      this.roster = Roster.issue(name, 1, List.of(root.verifierKey()), root);
    }

    AdvanceReply send() {
      return deliver(nextProbe());
    }

    AdvanceRequest.Builder nextProbe() {
      var probe = AdvanceRequest.newBuilder().setZone(name).setRoster(roster);
      if (!isOld) {
        probe.setWallMs(sink.nowMs() + wallAheadMs);
        probe
            .setCountMs(isTold ? sink.nowMs() + gapMs + countAheadMs - roundTripMs : 0)
            .setNotedMs(notedMs);
        probe.setRoundTripMs(roundTripMs);
      }
      return probe;
    }

    AdvanceReply deliver(AdvanceRequest.Builder probe) {
      var replies = new ArrayList<Reply>();
      sink.leader.onRequest(
          new Caller(name, Caller.Role.PEER, "1"),
          Request.newBuilder().setAdvance(probe.setTestimony(testimony)).build(),
          replies::add);
      sink.settle();
      return replies.getFirst().getAdvance();
    }

    void probe() {
      AdvanceReply reply = send();
      testimony = reply.getInquiry();
      if (reply.getCountMs() > 0) {
        isTold = true;
        notedMs = reply.getNotedMs();
        gapMs = reply.getCountMs() - sink.nowMs();
      }
    }
  }

  private List<Zone> zones = List.of(new Zone("z01"), new Zone("z02"), new Zone("z03"));
  private PayingSink sink = new PayingSink();

  private String job = "";

  /** When its second step falls due, by the true time. */
  private long dueMs;

  @ParameterizedTest
  @ValueSource(longs = {20_000, 3 * DAY_MS})
  void aPowerCutAfterWhichTheClocksAreRightNeedsNobody(long outageMs) {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.isTold = false);
    rebootAll(outageMs, 0);
    run(2000);

    assertOnTime();
    assertThat(problem()).isEmpty();
  }

  @Test
  @KnownBug(value = "each-reboot-delays-every-schedule", failsWith = "expected: 0L")
  void rebootsAtWhichCallsAreSlowerThanUsualLengthenNoDelay() {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.countAheadMs = -340);
    for (int i = 0; i < 10; i++) {
      rebootAll(20_000, 0);
      run(15_000);
    }

    assertOnTime();
  }

  @Test
  void rebootsFarFromTheZonesLengthenNoDelay() {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.roundTripMs = 340);
    for (int i = 0; i < 10; i++) {
      rebootAll(20_000, 0);
      run(15_000);
    }

    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void clocksThatBootAheadShortenNoDelay(int format) {
    begin(new Format(format));
    rebootAll(20_000, 55 * MINUTE_MS);
    run(2000);
    assertPaysNothing("comparing its clocks with its zones'");

    run(Timekeeper.PATIENCE_MS);
    assertOnTime();
  }

  /** Nothing says how far the date was from the zones' wall clocks, so the outage is left out. */
  @ParameterizedTest
  @CsvSource({"4, 0, 55", "5, 0, 55", "5, -50, 0", "5, 0, 0"})
  void norDoesABlackoutOfEverySiteBeforeFormat6(int format, long minutesBefore, long minutesAfter) {
    begin(new Format(format), minutesBefore * MINUTE_MS);
    zones.forEach(zone -> zone.isTold = false);
    rebootAll(20_000, minutesAfter * MINUTE_MS);
    run(1500);
    assertThat(problem()).isEmpty();
    assertThat(lateMs()).isBetween(20_000L, 23_500L);
  }

  @Test
  void norIfTheZonesHaveRestartedToo() {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.isTold = false);
    rebootAll(20_000, 55 * MINUTE_MS);
    run(15_000);
    assertPaysNothing("have not confirmed");

    Arrays.fill(sink.skewMs, 0);
    run(1000);
    assertOnTime();
  }

  @Test
  void norIfTheZonesWallClocksAreAsWrong() {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.wallAheadMs = 55 * MINUTE_MS);
    rebootAll(20_000, 55 * MINUTE_MS);
    run(15_000);
    assertOnTime();
  }

  @Test
  void norDoManyRebootsThatEachGainUnderASecond() {
    begin(Format.NEWEST);
    for (int i = 1; i <= 10; i++) {
      rebootAll(20_000, 700L * i);
      run(15_000);
    }
    assertThat(lateMs()).isBetween(-Clocks.TOLERANCE_MS, 0L);
  }

  @Test
  void norDoesABlackoutThatSetsSlowClocksRight() {
    begin(Format.NEWEST, -50 * MINUTE_MS);
    zones.forEach(zone -> zone.isTold = false);
    rebootAll(20_000, 0);
    run(15_000);
    assertPaysNothing("by the wall clock of z01, 36 s have passed");
  }

  @Test
  void norIfTheShardHasNeverMeasuredItsZonesClocks() {
    zones.forEach(zone -> zone.isOld = true);
    begin(Format.NEWEST, -50 * MINUTE_MS);
    zones.forEach(zone -> zone.isOld = zone.isTold = false);
    rebootAll(20_000, 0);
    run(1500);
    assertThat(lateMs()).isBetween(20_000L, 23_500L);
  }

  @Test
  void beforeFormat6ZonesThatRestartedProveNoLongOutage() {
    begin(new Format(5), -DAY_MS);
    zones.forEach(zone -> zone.isTold = false);
    rebootAll(20_000, 0);
    run(15_000);
    assertPaysNothing("have not confirmed");
  }

  @ParameterizedTest
  @ValueSource(longs = {55 * MINUTE_MS, -55 * MINUTE_MS, -DAY_MS, Long.MAX_VALUE / 2})
  void oneZoneThatLiesMovesNothing(long byMs) {
    begin(Format.NEWEST);
    zones.getFirst().countAheadMs = byMs;
    rebootAll(20_000, 55 * MINUTE_MS);
    run(15_000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {10 * MINUTE_MS, -10 * MINUTE_MS})
  void theShardKeepsUpWithZonesWhoseWallClocksAreSet(long byMs) {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.wallAheadMs = byMs);
    run(15_000);
    zones.forEach(zone -> zone.isTold = false);
    rebootAll(20_000, 10 * MINUTE_MS);
    run(15_000);
    assertPaysNothing("have not confirmed");

    Arrays.fill(sink.skewMs, 0);
    run(1000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {DAY_MS, -20_000 * DAY_MS})
  void clocksThatBootFarOutPayNothingUntilTheyAreSet(long aheadMs) {
    begin(Format.NEWEST);
    rebootAll(20_000, aheadMs);
    run(15_000);
    assertPaysNothing("by its zones' count");

    Arrays.fill(sink.skewMs, 0);
    run(1000);
    assertOnTime();
    assertThat(problem()).isEmpty();
  }

  @Test
  void orAcceptedAndThenTheZonesSayHowLongTheOutageWas() {
    begin(Format.NEWEST, -DAY_MS);
    rebootAll(20_000, 0);
    run(15_000);
    assertPaysNothing("run `custody clocks accept` if");

    assertThat(accept(OVERDUE_STEPS_UNSPECIFIED).hasAcceptClocks()).isTrue();
    sink = sink.restarted();
    assertOnTime();
    assertThat(problem()).isEmpty();
  }

  @Test
  void ifNoZoneCanTellTheOperatorHasTheOverdueStepsPaid() {
    rebootBesideOldZones();
    assertThat(accept(OVERDUE_STEPS_UNSPECIFIED).getRefusal().getMessage()).contains("--overdue");

    assertThat(accept(OverdueSteps.PAY).getAcceptClocks().getAheadMs()).isEqualTo(DAY_MS + 16_000);
    assertOnTime();
  }

  @Test
  void orHasThemPostponed() {
    rebootBesideOldZones();
    assertThat(accept(OverdueSteps.POSTPONE).getAcceptClocks().getAheadMs())
        .isEqualTo(DAY_MS + 16_000);
    assertThat(lateMs()).isEqualTo(DAY_MS + 16_000);
    assertThat(problem()).isEmpty();
  }

  /** The others may have been stopped while it was down, and have begun a schedule since. */
  @ParameterizedTest
  @ValueSource(longs = {0, 10 * MINUTE_MS})
  void aMachineThatRanOnBesideOldZonesNeedsNobodyAndPaysNothingEarly(long stoppedMs) {
    zones.forEach(zone -> zone.isOld = true);
    begin(Format.NEWEST);
    stopTwoUnnoticedAndBeginAJob(stoppedMs);
    rebootTwo();
    run(1500);
    assertThat(problem()).isEmpty();
    assertThat(lateMs()).isBetween(0L, 3500L);
  }

  @Test
  void norDoesItOverruleTheWallClocksOfNewZoneLeaders() {
    begin(Format.NEWEST);
    stopTwoUnnoticedAndBeginAJob(10 * MINUTE_MS);
    zones.forEach(zone -> zone.isTold = false);
    rebootTwo();
    run(15_000);
    assertPaysNothing("have not confirmed");
  }

  @Test
  void norDoTheySetATimeBetweenItsCountAndTheShardsWallClocks() {
    begin(Format.NEWEST);
    stopTwoUnnoticedAndBeginAJob(10 * MINUTE_MS);
    zones.forEach(zone -> zone.isTold = false);
    zones.forEach(zone -> zone.wallAheadMs = 5 * MINUTE_MS);
    sink.down.clear();
    sink = sink.restartedAs(4, 5, 3);
    run(15_000);
    assertOnTime();
  }

  @Test
  @KnownBug(value = "mid-upgrade-reboot-delays-every-job", failsWith = "the lateness")
  void beforeFormat6ARebootOfTwoMachinesBesideNewZoneLeadersDelaysNoStep() {
    begin(new Format(5));
    zones.forEach(zone -> zone.isTold = false);
    sink.pass(20_000);
    rebootTwo();
    run(15_000);
    assertThat(problem()).isEmpty();
    assertThat(lateMs()).as("the lateness").isBetween(0L, Clocks.TOLERANCE_MS);
  }

  @Test
  void oneFastWallClockAtABootDoesNotHoldUpTheNextBoot() {
    begin(Format.NEWEST);
    rebootAll(20_000, 0);
    sink.skewMs[2] = 2 * 60 * MINUTE_MS;
    run(3 * PROBE_MS);
    assertOnTime();
    rebootAll(20_000, 0);
    run(15_000);
    assertThat(problem()).isEmpty();
    assertOnTime();
  }

  @Test
  void aProbeThatOthersHaveOvertakenDelaysNoStep() {
    rebootBesideOneZoneWhoseProbesAreLate(/* areAllLate= */ false);
    assertThat(lateMs()).as("the lateness").isBetween(0L, Clocks.TOLERANCE_MS);
  }

  @Test
  @KnownBug(value = "stale-probe-delays-every-step", failsWith = "the lateness")
  void norDoesALinkThatHoldsUpEveryProbe() {
    rebootBesideOneZoneWhoseProbesAreLate(/* areAllLate= */ true);
    assertThat(lateMs()).as("the lateness").isBetween(0L, Clocks.TOLERANCE_MS);
  }

  private void rebootBesideOneZoneWhoseProbesAreLate(boolean areAllLate) {
    begin(Format.NEWEST);
    rebootAll(20_000, 0);
    ask(
        Request.newBuilder()
            .setExcuseZones(ExcuseZonesRequest.newBuilder().addZones("z02").addZones("z03")));
    Zone zone = zones.getFirst();
    var held = new ArrayDeque<AdvanceRequest.Builder>();
    for (long ms = 0; ms < 20_000; ms += PROBE_MS) {
      sink.pass(PROBE_MS);
      sink.settle();
      held.add(zone.nextProbe());
      if (!areAllLate) {
        zone.probe();
      }
      if (ms >= 7000) {
        zone.testimony = zone.deliver(held.remove()).getInquiry();
      }
    }
    run(2000);
  }

  private void stopTwoUnnoticedAndBeginAJob(long stoppedMs) {
    sink.down.add(2);
    sink.pass(stoppedMs);
    sink.skewMs[0] = sink.skewMs[1] = -stoppedMs;
    sink.monotonicSkewMs[0] = sink.monotonicSkewMs[1] = -stoppedMs;
    run(5000);
    beginJob("new");
  }

  private void rebootTwo() {
    sink.down.clear();
    Arrays.fill(sink.skewMs, 0);
    sink = sink.restartedAs(4, 5, 3);
  }

  @ParameterizedTest(name = "its leader counts: {0}")
  @ValueSource(booleans = {true, false})
  void oneZoneCanShowThatTheCountFellBehindWhileTheOthersAreCutOff(boolean counts) {
    begin(Format.NEWEST);
    stopAllUnnoticed(12_000);
    zones.getFirst().isTold = counts;
    zones.getFirst().probe();
    assertARebootMakesNoNewJobEarly();
  }

  /** The new leader does not know how far the others are ahead, so no clock bears that zone out. */
  @Test
  void beforeFormat6TheShardThenAsksItsOperator() {
    begin(new Format(5));
    stopAllUnnoticed(12_000);
    zones.getFirst().probe();
    beginJob("new");
    rebootAll(20_000, 0);
    run(15_000);
    assertPaysNothing("accept --overdue pay|postpone");
  }

  @Test
  void itCanShowThatAgainThoughItWasOnceWrong() {
    begin(Format.NEWEST);
    zones.getFirst().gapMs += 5000;
    run(5000);
    for (int stop = 0; stop < 2; stop++) {
      runBeside(zones.subList(0, 1), 3000);
      stopAllUnnoticed(12_000);
      zones.getFirst().probe();
    }
    assertARebootMakesNoNewJobEarly();
  }

  @ParameterizedTest(name = "the third zone is cut off: {0}")
  @ValueSource(booleans = {false, true})
  void aZoneThatKeepsClaimingThatDelaysNoStep(boolean isThirdCutOff) {
    begin(Format.NEWEST);
    for (int lie = 0; lie < 20; lie++) {
      zones.getFirst().countAheadMs += 10 * MINUTE_MS;
      runBeside(zones.subList(0, isThirdCutOff ? 2 : 3), PROBE_MS);
    }
    zones.getFirst().countAheadMs = 0;
    if (isThirdCutOff) {
      run(2500);
    }
    rebootAll(20_000, 0);
    run(15_000);
    assertThat(problem()).isEmpty();
    assertOnTime();
  }

  /** Their wall clocks go on from where they stood, so none of them shows the stop. */
  private void stopAllUnnoticed(long stoppedMs) {
    sink.pass(stoppedMs);
    Arrays.setAll(sink.skewMs, machine -> sink.skewMs[machine] - stoppedMs);
    Arrays.setAll(sink.monotonicSkewMs, machine -> sink.monotonicSkewMs[machine] - stoppedMs);
  }

  @Test
  void zonesThatWereCutOffWhileNtpSlowedTheCountConfirmNoneOfThatTime() {
    begin(Format.NEWEST);
    slewBackByEightSeconds();
    beginJob("new");
    rebootAll(20_000, 0);
    run(15_000);
    assertThat(lateMs()).isBetween(-Clocks.TOLERANCE_MS, 8000L);
  }

  @Test
  void norBeforeFormat6() {
    begin(new Format(5));
    slewBackByEightSeconds();
    assertARebootMakesNoNewJobEarly();
  }

  @Test
  void norIfNoLeaderSawThatSlewing() {
    slewBackUnseenBeforeFormat6();
    assertARebootMakesNoNewJobEarly();
  }

  @ParameterizedTest(name = "the shard hears the zones: {0}")
  @ValueSource(booleans = {true, false})
  void norIfTheShardIsFinalizedBeforeTheyHearIt(boolean hearsThem) {
    slewBackUnseenBeforeFormat6();
    var _ = sink.state.apply(new Committed(Format.NEWEST.entry(0)));
    if (hearsThem) {
      zones.forEach(Zone::send);
    }
    assertARebootMakesNoNewJobEarly();
  }

  @Test
  void norDoTheyConfirmAnOutageThatAnUnfinalizedShardLeftOut() {
    begin(new Format(5));
    rebootAll(20 * MINUTE_MS, -20 * MINUTE_MS - 5000);
    run(Timekeeper.PATIENCE_MS);
    sink.pass(1000);
    sink.settle();
    assertARebootMakesNoNewJobEarly();
  }

  @Test
  void countsFromAnEarlierNoteStillOutvoteAZoneThatEchoesWrongClocks() {
    begin(new Format(5));
    sink.pass(MINUTE_MS);
    sink.settle();
    zones.getFirst().probe();
    zones.getFirst().countAheadMs = zones.getFirst().wallAheadMs = 55 * MINUTE_MS;
    rebootAll(20_000, 55 * MINUTE_MS);
    run(15_000);
    assertOnTime();
  }

  private void slewBackUnseenBeforeFormat6() {
    begin(new Format(5));
    sink.pass(36_000);
    slewTo(-3000);
    sink = sink.restarted();
  }

  private void assertARebootMakesNoNewJobEarly() {
    beginJob("new");
    rebootAll(20_000, 0);
    run(15_000);
    assertThat(problem()).isEmpty();
    assertThat(lateMs()).as("the lateness").isBetween(0L, 23_500L);
  }

  @Test
  @KnownBug(value = "slew-back-delays-every-step", failsWith = "the lateness")
  void slewingTheClocksBackDelaysNoStep() {
    begin(Format.NEWEST);
    slewBackByEightSeconds();
    run(15_000);
    assertThat(lateMs()).as("the lateness").isBetween(0L, Clocks.TOLERANCE_MS);
  }

  @Test
  void theShardSaysHowMuchSlewingHasDelayedItsSteps() {
    begin(Format.NEWEST);
    slewBackByEightSeconds();
    assertThat(info().getUncountedMs() - lateMs()).isBetween(-200L, 0L);
  }

  @Test
  void itSaysSoStillOnceItsFollowersHaveRestarted() {
    begin(Format.NEWEST);
    slewBackByEightSeconds();
    long saidMs = info().getUncountedMs();
    for (int follower = 1; follower <= 2; follower++) {
      sink.processes[follower] += 3;
      run(5000);
    }
    assertThat(info().getUncountedMs()).isEqualTo(saidMs);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 23000", "true, -5000, 5000", "true, 0, 0", "true, 600000, 0"})
  void andHowMuchARebootHas(boolean zonesRunOn, long aheadMs, long delayMs) {
    begin(new Format(5));
    zones.forEach(zone -> zone.isTold = zonesRunOn);
    rebootAll(22_000, aheadMs);
    run(15_000);
    assertThat(info().getUncountedMs()).isEqualTo(lateMs()).isBetween(delayMs, delayMs + 2000);
  }

  private void slewBackByEightSeconds() {
    for (long lostMs = 50; lostMs <= 8000; lostMs += 50) {
      sink.pass(600);
      slewTo(-lostMs);
      sink.settle();
    }
  }

  private void slewTo(long aheadMs) {
    Arrays.fill(sink.skewMs, aheadMs);
    Arrays.fill(sink.monotonicSkewMs, aheadMs);
    sink.adjusted.setSlewedMs(aheadMs);
  }

  @Test
  void norDoZonesConfirmTimeThatTheShardWentWithoutAfterItsLastReboot() {
    begin(Format.NEWEST);
    rebootAll(DAY_MS, -DAY_MS);
    run(2000);
    assertThat(accept(OVERDUE_STEPS_UNSPECIFIED).hasAcceptClocks()).isTrue();
    beginJob("new");
    rebootAll(20_000, 0);
    run(15_000);
    assertPaysNothing("by its zones' count");
  }

  @Test
  void evenIfItWentOnByItself() {
    begin(Format.NEWEST);
    rebootAll(20 * MINUTE_MS, -10 * MINUTE_MS);
    run(Timekeeper.PATIENCE_MS);
    sink.pass(1000);
    sink.settle();
    beginJob("new");
    rebootAll(20_000, 0);
    run(15_000);
    assertOnTime();
  }

  @Test
  void aReplicaThatAnswersLateGivesTheTimeThatSlowClocksWouldLose() {
    begin(Format.NEWEST);
    sink.down.add(2);
    sink.pass(20 * MINUTE_MS);
    sink.skewMs[0] = sink.skewMs[1] = -10 * MINUTE_MS;
    sink = sink.restartedAs(4, 5, 3);
    run(5000);
    assertPaysNothing("up to 10 s");

    sink.down.clear();
    run(1000);
    assertOnTime();
  }

  @Test
  void aMachineThatRanOnIsNotPassedOverForAnsweringLast() {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.countAheadMs = -2000);
    sink.pass(20 * MINUTE_MS);
    Arrays.fill(sink.skewMs, -10 * MINUTE_MS);
    sink = sink.restartedAs(4, 5, 3);
    run(15_000);
    assertThat(lateMs()).isEqualTo(2000);
  }

  @Test
  void norByAnOperatorWhoAcceptsTheClocksJustAsOneOfItsAnswersIsLost() {
    begin(Format.NEWEST);
    sink.pass(20 * MINUTE_MS);
    Arrays.fill(sink.skewMs, -DAY_MS);
    sink = sink.restartedAs(4, 5, 3);
    sink.down.add(2);
    run(1500);
    assertThat(accept(OVERDUE_STEPS_UNSPECIFIED).hasRefusal()).isTrue();

    sink.down.clear();
    run(1000);
    assertOnTime();
  }

  @Test
  void oneWallClockThatLeapsJustBeforeARebootDelaysNothing() {
    begin(Format.NEWEST);
    sink.skewMs[1] = 10 * MINUTE_MS;
    run(500);
    rebootAll(20_000, 0);
    run(2000);
    assertOnTime();
  }

  @Test
  void anOperatorIsNotToldThatAllIsWellWhileTheShardStillCompares() {
    begin(Format.NEWEST);
    rebootAll(20_000, 55 * MINUTE_MS);
    run(2000);
    assertThat(accept(OVERDUE_STEPS_UNSPECIFIED).getRefusal().getMessage()).contains("comparing");
  }

  @Test
  void aReplicaThatStaysSilentHoldsNothingUp() {
    begin(Format.NEWEST);
    sink.down.add(2);
    sink.pass(10 * MINUTE_MS);
    sink = sink.restartedAs(4, 5, 3);
    run(2000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMachineThatWasDownAsTheOthersWereSuspendedMakesNoNewJobEarly(boolean zonesRunOn) {
    begin(Format.NEWEST);
    sink.down.add(2);
    sink.pass(10 * MINUTE_MS);
    sink.monotonicSkewMs[0] = sink.monotonicSkewMs[1] = -10 * MINUTE_MS;
    run(5000);
    sink.open("new");
    sink.write(step("new", 1, DELAY_MS));

    zones.forEach(zone -> zone.isTold = zonesRunOn);
    sink.down.clear();
    sink = sink.restartedAs(4, 5, 3);
    run(15_000);

    assertThat(sink.write(step("new", 2, 0)).getWaitMs()).isEqualTo(DELAY_MS - 15_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 6})
  void norIfTheZonesHaveYetToHearThatTheCountFellBehind(long thirdProcess) {
    begin(Format.NEWEST);
    sink.down.add(2);
    sink.pass(10 * MINUTE_MS);
    sink.monotonicSkewMs[0] = sink.monotonicSkewMs[1] = -10 * MINUTE_MS;
    sink.skewMs[1] = -DAY_MS; // So the date cannot follow the wall clocks.
    sink.open("new");
    long waitMs = sink.write(step("new", 1, DELAY_MS)).getWaitMs();

    sink.skewMs[1] = 0;
    sink.down.clear();
    sink = sink.restartedAs(4, 5, thirdProcess);
    run(15_000);

    assertThat(sink.write(step("new", 2, 0)).getWaitMs()).isEqualTo(waitMs - 15_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {5 * MINUTE_MS, 120 * MINUTE_MS, -120 * MINUTE_MS})
  void aWrongWallClockInOneOfTwoZonesMovesNoSchedule(long slowMs) {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getLast().isTold = false;
    zones.getLast().wallAheadMs = -slowMs;
    rebootAll(20_000, 0);
    assertWaitsUntilEveryClockIsRight("by the wall clock of z02");
  }

  @Test
  void norDoesItConfirmTheShardsWrongOnes() {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getLast().isTold = false;
    zones.getLast().wallAheadMs = 55 * MINUTE_MS;
    rebootAll(20_000, 55 * MINUTE_MS);
    assertWaitsUntilEveryClockIsRight("have not confirmed");
  }

  @Test
  void slowWallClocksOfZonesCostAMachineThatRanOnNoTime() {
    begin(Format.NEWEST);
    restartZonesWithSlowClocks();
    rebootTwo();
    assertWaitsUntilEveryClockIsRight("by the wall clock of z01");
  }

  @Test
  void ifOnlyWallClocksAreLeftAndTheyDifferTheShardWaitsUntilOneSideIsSet() {
    begin(Format.NEWEST);
    restartZonesWithSlowClocks();
    rebootAll(20_000, 0);
    run(15_000);
    assertPaysNothing("by the wall clock of z01");

    zones.forEach(zone -> zone.wallAheadMs = 0);
    run(1000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCountThatRunsAheadInOneOfTwoZonesConfirmsNothing(boolean otherRunsOn) {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getFirst().isTold = otherRunsOn;
    zones.getLast().countAheadMs = 55 * MINUTE_MS;
    rebootAll(20_000, 55 * MINUTE_MS);
    run(15_000);
    Arrays.fill(sink.skewMs, 0);
    run(2000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, DAY_MS})
  void ifOneOfTwoZonesWasSuspendedTheOperatorDecides(long outageMs) {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getLast().countAheadMs = -outageMs;
    rebootAll(outageMs, 0);
    run(15_000);
    assertPaysNothing("by the count of z02");

    assertThat(accept(OverdueSteps.PAY).hasAcceptClocks()).isTrue();
    assertOnTime();
  }

  @Test
  void oneThatLiesAboutBothItsClocksMovesNoSchedule() {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getLast().countAheadMs = zones.getLast().wallAheadMs = -DAY_MS;
    rebootAll(20_000, 0);
    assertWaitsUntilEveryClockIsRight("by the count of z02");
  }

  @ParameterizedTest
  @CsvSource({"55, true", "55, false", "1440, true", "1440, false"})
  void norDoesOneThatEchoesTheShardsWrongClocks(long minutes, boolean otherRunsOn) {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getFirst().isTold = otherRunsOn;
    zones.getLast().countAheadMs = zones.getLast().wallAheadMs = minutes * MINUTE_MS;
    rebootAll(20_000, minutes * MINUTE_MS);
    assertWaitsUntilEveryClockIsRight("have not confirmed");
  }

  @Test
  void aZoneThatMissedABootWithFastClocksIsDoubtedByNoMoreThanTheyGained() {
    List<Zone> both = zones.subList(0, 2);
    zones = both;
    begin(Format.NEWEST);
    zones = both.subList(0, 1);
    rebootAll(20_000, 6000);
    excuseZ02();
    run(15_000);

    zones = both;
    rebootAll(20_000, 6000);
    run(15_000);
    assertThat(problem()).isEmpty();
    assertThat(lateMs()).isEqualTo(6000);
  }

  @Test
  @KnownBug(value = "absent-zone-is-charged-a-wrong-boot", failsWith = "by the wall clock of z02")
  void suchAZoneDoesNotHoldUpTheNextBootWithRightClocks() {
    bootFastWithoutAZoneAndThenRightWithIt();
    assertThat(problem()).isEmpty();
    assertOnTime();
  }

  @Test
  void whileItDoesTheShardSaysWhatThatZonesClockReallyShows() {
    bootFastWithoutAZoneAndThenRightWithIt();
    assertThat(problem())
        .contains("z01, 86 s have passed", "z02, 86 s have passed, of which 30 s are not counted");

    assertThat(accept(OverdueSteps.PAY).hasAcceptClocks()).isTrue();
    assertOnTime();
  }

  private void bootFastWithoutAZoneAndThenRightWithIt() {
    List<Zone> both = zones.subList(0, 2);
    zones = both;
    begin(Format.NEWEST);
    zones = both.subList(0, 1);
    rebootAll(20_000, 30_000);
    excuseZ02();
    run(15_000);
    Arrays.fill(sink.skewMs, 0);
    run(15_000);
    assertOnTime();

    zones = both;
    zones.getLast().isTold = false;
    rebootAll(20_000, 0);
    run(15_000);
  }

  private void excuseZ02() {
    var excuse = ExcuseZonesRequest.newBuilder().addZones("z02");
    assertThat(ask(Request.newBuilder().setExcuseZones(excuse)).hasRefusal()).isFalse();
  }

  @Test
  void twoZonesThatDifferByAFewSecondsNeedNobody() {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getLast().countAheadMs = zones.getLast().wallAheadMs = 5000;
    rebootAll(20_000, 5000);
    run(15_000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {3000, 55 * MINUTE_MS, 200 * DAY_MS})
  void countsThatNoOtherClockBearsOutSetNoTime(long aheadMs) {
    zones = zones.subList(0, 2);
    begin(Format.NEWEST);
    zones.getFirst().countAheadMs = 5000;
    zones.getFirst().wallAheadMs = DAY_MS;
    zones.getLast().countAheadMs = 200_000;
    zones.getLast().wallAheadMs = 2 * DAY_MS;
    rebootAll(20_000, aheadMs);
    run(15_000);
    assertPaysNothing("have not confirmed");
    assertThat(accept(OVERDUE_STEPS_UNSPECIFIED).getRefusal().getMessage()).contains("--overdue");
  }

  @Test
  void aWallClockThatIsFarAheadDoesNotConfirmOnesThatAreLessSo() {
    zones = zones.subList(0, 1);
    begin(Format.NEWEST);
    zones.getFirst().isTold = false;
    zones.getFirst().wallAheadMs = 55 * MINUTE_MS;
    rebootAll(20_000, 5 * MINUTE_MS);
    run(15_000);
    assertPaysNothing("have not confirmed");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5000})
  void aBlackoutThatSetsAZonesSlowClockRightNeedsNobody(long shardAheadMs) {
    zones = zones.subList(0, 1);
    zones.getFirst().wallAheadMs = -120 * MINUTE_MS;
    begin(Format.NEWEST);
    zones.getFirst().isTold = false;
    zones.getFirst().wallAheadMs = 0;
    rebootAll(20_000, shardAheadMs);
    run(15_000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 55 * MINUTE_MS})
  void aPowerCutBesideZonesOfAnEarlierReleaseNeedsNobodyAndPaysNothingEarly(long aheadMs) {
    zones.forEach(zone -> zone.isOld = true);
    begin(new Format(5));
    run(50_000);
    sink.open("last");
    sink.write(step("last", 1, DELAY_MS));
    rebootAll(20_000, aheadMs);
    run(1500);
    assertThat(problem()).isEmpty();
    assertThat(lateMs()).isBetween(20_000L, 23_500L);
  }

  private void restartZonesWithSlowClocks() {
    for (Zone zone : zones) {
      zone.isTold = false;
      zone.wallAheadMs = -5 * MINUTE_MS;
    }
  }

  @Test
  void machinesThatWereEachSuspendedForAnotherTimeGoOnAtOnceWithTheTrueDate() {
    begin(Format.NEWEST);
    suspendEach();
    run(1000);

    assertThat(problem()).isEmpty();
    assertThat(lateMs()).isEqualTo(30_000);
  }

  @Test
  void whileTheyAwaitTheZonesNoStepIsPaidByTheirOldCounts() {
    begin(Format.NEWEST);
    sink = sink.restarted();
    suspendEach();
    assertPaysNothing("have not confirmed");
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, DAY_MS})
  void aSuspensionThatTheKernelsSawDelaysNothing(long sleptMs) {
    begin(Format.NEWEST);
    sleepAll(sleptMs, 0);
    run(2000);
    assertOnTime();
    assertThat(problem()).isEmpty();
  }

  @Test
  void norDoesItShortenADelayIfTheyTimedItByWrongClocks() {
    begin(Format.NEWEST);
    sleepAll(20_000, 55 * MINUTE_MS);
    run(15_000);
    assertOnTime();
  }

  @ParameterizedTest
  @ValueSource(longs = {-55 * MINUTE_MS, -DAY_MS, DAY_MS})
  void ifNothingConfirmsItsLengthTheShardLosesOnlyThatTime(long aheadMs) {
    begin(Format.NEWEST);
    run(30_000);
    sleepAll(20_000, aheadMs);
    run(15_000);
    assertThat(lateMs()).isEqualTo(20_000);
  }

  @Test
  void meanwhileNoOperatorIsAskedHowLongTheySlept() {
    begin(Format.NEWEST);
    zones.forEach(zone -> zone.isTold = false);
    sleepAll(20_000, MINUTE_MS);
    run(2000);
    assertThat(accept(OverdueSteps.PAY).getRefusal().getMessage()).contains("comparing");
  }

  private void sleepAll(long sleptMs, long aheadMs) {
    sink.pass(sleptMs);
    Arrays.fill(sink.monotonicSkewMs, -sleptMs);
    Arrays.fill(sink.skewMs, aheadMs);
    sink.adjusted.setSuspendedMs(sleptMs + Math.max(0, aheadMs));
  }

  private void suspendEach() {
    sink.pass(MINUTE_MS);
    Arrays.setAll(sink.monotonicSkewMs, machine -> -10_000L * (machine + 1));
    sink.settle();
  }

  private void begin(Format format) {
    begin(format, 0);
  }

  private void begin(Format format, long aheadMs) {
    var rows = new MemoryStore();
    var state = new SinkState(Shard.WHOLE, new Ledger(rows));
    var _ = state.apply(new Committed(format.entry(0)));
    for (Zone zone : zones) {
      var site = Site.newBuilder().setName(zone.name).setRootKey(zone.root.verifierKey());
      state.ledger().putTrust(TrustRow.newBuilder().setSite(site).setRoster(zone.roster).build());
    }
    rows.writeHeldBack();
    long[] skewMs = {aheadMs, aheadMs, aheadMs};
    sink =
        new PayingSink(
            rows, new HashMap<>(), 0, skewMs, new long[3], sink.down, sink.fedBy, 1, 2, 3);
    run(2000);
    beginJob("a");
  }

  private void beginJob(String id) {
    job = id;
    sink.open(job);
    dueMs = sink.nowMs() + sink.write(step(job, 1, DELAY_MS)).getWaitMs();
    assertThat(dueMs).isEqualTo(sink.nowMs() + DELAY_MS);
  }

  private void rebootBesideOldZones() {
    zones.forEach(zone -> zone.isOld = true);
    begin(Format.NEWEST);
    rebootAll(DAY_MS, 0);
    run(15_000);
    assertPaysNothing("accept --overdue pay|postpone");
    assertThat(problem()).contains("z01 runs an earlier release");
  }

  private void rebootAll(long outageMs, long aheadMs) {
    sink.pass(outageMs);
    Arrays.fill(sink.skewMs, aheadMs);
    sink = sink.restartedAs(Arrays.stream(sink.processes).map(id -> id + 3).toArray());
  }

  private void run(long ms) {
    runBeside(zones, ms);
  }

  private void runBeside(List<Zone> inTouch, long ms) {
    for (long passed = 0; passed < ms; passed += PROBE_MS) {
      sink.pass(PROBE_MS);
      sink.settle();
      inTouch.forEach(Zone::probe);
    }
  }

  private long lateMs() {
    return sink.nowMs() + sink.write(step(job, 2, 0)).getWaitMs() - dueMs;
  }

  private void assertOnTime() {
    assertThat(lateMs()).isZero();
  }

  private void assertWaitsUntilEveryClockIsRight(String why) {
    run(15_000);
    assertPaysNothing(why);

    Arrays.fill(sink.skewMs, 0);
    zones.forEach(zone -> zone.countAheadMs = zone.wallAheadMs = 0);
    run(1000);
    assertOnTime();
  }

  private void assertPaysNothing(String why) {
    assertThat(sink.call(step(job, 2, 0)).getRefusal().getMessage()).isEqualTo(Calendar.UNKNOWN);
    assertThat(problem()).contains("pays nothing", why);
  }

  private Reply accept(OverdueSteps overdue) {
    return ask(
        Request.newBuilder().setAcceptClocks(AcceptClocksRequest.newBuilder().setOverdue(overdue)));
  }

  private String problem() {
    return info().getClockProblem();
  }

  private SinkInfo info() {
    return ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())).getGetSink();
  }

  private Reply ask(Request.Builder request) {
    List<Reply> replies = sink.ask(request);
    sink.settle();
    return replies.getFirst();
  }
}

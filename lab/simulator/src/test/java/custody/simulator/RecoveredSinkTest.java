package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AcceptClocksRequest;
import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.Head;
import custody.api.KnownStep;
import custody.api.ListInDoubtRequest;
import custody.api.MoveReply;
import custody.api.OrderTakeoverRequest;
import custody.api.Payment;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.RecoveringZone;
import custody.api.RecoveringZone.Stage;
import custody.api.Reply;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.StepInput;
import custody.api.WorkerReport;
import custody.api.Write;
import custody.api.WriteOffRequest;
import custody.api.WriteRequest;
import custody.api.Written;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** S6 to S8. Each story starts as the storage goes away, so that all which follows is lost. */
final class RecoveredSinkTest extends Script {
  private static final Caller OPERATOR = new Caller(SINK, Caller.Role.OPERATOR, "ada");

  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;
  private LedgerReader reader;
  private long shippedSteps;
  private long paidSteps;

  @BeforeEach
  void shipAndThenLoseTheStorage() {
    offsite = sink.setUpOffsiteLog();
    sink.addDatabase();
    sink.replaceLeader();
    reader = new LedgerReader(world, sink);
    seconds(3);
    offsite.fail(100);
  }

  @AfterEach
  void theReaderGetsEveryStepOnce() {
    reader.checkCatchesUp();
  }

  @Test
  void stepsThatOnlyAWorkerKnowsAreListedWithTheirEffectsAndTheScheduleGoesOn() {
    seconds(10);
    long dueMs = row(JOB).getDueMs();

    replaceTheSink();
    until(() -> row(JOB).getLastStep() == paidSteps);

    assertThat(row(JOB).getDueMs()).isEqualTo(dueMs);
    assertPaysIn(z1);
    assertEveryLostStepIsInDoubt();
    assertThat(recovery.inDoubt()).allMatch(step -> step.getEffectsCount() > 0);
  }

  @Test
  void aRevocationIsConfirmedOnlyOnceARecoveryWouldKeepIt() {
    Site revoking = z3.keys.revoking(2);
    var request = Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(revoking));
    Call revoke =
        new Call(world, sink, new Caller("z3", Caller.Role.OPERATOR, "ada"), request.build());
    seconds(5);
    assertThat(revoke.isAnswered() && revoke.await().hasSetSite()).as("confirmed").isFalse();

    offsite.heal();
    seconds(3);
    assertThat(revoke.again().await().hasSetSite()).isTrue();
    offsite.fail(100);
    replaceTheSink();
    awaitTheEnd();

    assertThat(recovery.info().getFederation().getZonesList()).contains(revoking);
  }

  @Test
  void newMachinesWhoseClocksAreAheadPayNoStepEarly() {
    sink.machines.forEach(it -> it.setWallAhead(1_800_000));

    replaceTheSink();
    awaitTheEnd();
    assertThat(recovery.info().getClockProblem()).contains("pays nothing");

    assertPaysIn(z1);
    assertThat(recovery.info().getClockProblem()).isEmpty();
  }

  @Test
  void aRecoveryEndsThoughNoZoneConfirmsTheTimeSoThatTheClocksCanBeAccepted() {
    for (SimulatedZone zone : world.zones()) {
      network.cut(zone.name, SINK);
      zone.replaceLeader();
      requireNonNull(zone.leader()).jumpClocks(0, -86_400_000);
    }
    replaceTheSink();
    network.heal();
    awaitTheEnd();
    assertPaysNothingFor(20);
    assertThat(recovery.info().getClockProblem()).contains("clocks accept --overdue");

    var accept = AcceptClocksRequest.newBuilder().setOverdue(AcceptClocksRequest.OverdueSteps.PAY);
    new Call(world, sink, OPERATOR, Request.newBuilder().setAcceptClocks(accept).build()).await();

    assertPaysIn(z1);
  }

  @Test
  void aJobThatTouredAndAJobThatRanToItsEndKeepTheirChains() {
    for (SimulatedZone[] hop : new SimulatedZone[][] {{z1, z2}, {z2, z3}, {z3, z1}, {z1, z3}}) {
      moveAndWait(hop[0], hop[1]);
      assertPaysIn(hop[1]);
    }
    z2.operator.create("short", "eu", 100, 3).await();
    until(() -> world.books.steps("short") == 3);
    seconds(5);
    List<SinkJob> before = List.of(row(JOB), row("short"));

    replaceTheSink();
    awaitTheEnd();

    assertThat(sink.ledger().recordHash(row(JOB), 8))
        .isEqualTo(before.getFirst().getHead().getHash());
    until(() -> row("short").getHead().getType() == RecordType.RETIRE);
    assertThat(sink.ledger().recordHash(row("short"), 0))
        .isEqualTo(before.getLast().getHead().getHash());
    assertThat(stepsInDoubt("short")).containsExactly(1L, 2L);
    assertThat(row("short").getLastStep()).isEqualTo(3);
    assertPaysIn(z3);
    assertThat(stepsInDoubt(JOB))
        .isEqualTo(LongStream.rangeClosed(shippedSteps + 1, paidSteps).boxed().toList());
    assertThat(recovery.stepsPaidAgain()).as("the final step, which nobody heard of").isOne();
  }

  @Test
  void aSecondVerdictDoesNotHideTheRecordsThatItsZoneWroteOnceRecovered() {
    world.zonesReadUnshippedHeads = true;
    offsite.heal();
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    until(() -> row(JOB).getHead().getType() == RecordType.ADMIT);
    seconds(2);
    offsite.fail(100);
    restoreZ2ToGiveASecondVerdict(backup);
    verdicts.remove();
    until(() -> z1.view().disputes(JOB));
    z2.operator.recover();
    until(() -> !z2.view().recovery().getSearching());
    assertPaysIn(z2);
    SinkJob before = row(JOB);

    replaceTheSink();
    awaitTheEnd();

    assertThat(row(JOB).getHead().getEpoch()).isGreaterThanOrEqualTo(before.getHead().getEpoch());
    assertPaysIn(z2);
  }

  @Test
  void aSecondVerdictStandsIfTheForgottenAdmitIsLostBeforeTheSenderHearsEither() {
    Network.Tap verdicts = forgetAnUnshippedAdmit();

    loseTheForgottenRecords();
    verdicts.remove();

    assertPaysIn(z1);
  }

  /** The reader checks that each step moves money once, or else is in doubt. */
  @Test
  void aSenderWhoseRefusedReturnTheNewSinkTakesPaysOnceItIsRecovered() {
    forgetAnUnshippedAdmit().remove();
    until(() -> z1.view().disputes(JOB));

    loseTheForgottenRecords();
    awaitTheEnd();
    assertPaysNothingFor(30);
    assertThat(z1.view().disputes(JOB)).isTrue();
    z1.operator.recover();

    within(60_000, () -> row(JOB).getLastStep() > paidSteps);
    assertPaysIn(z1);
  }

  @Test
  void aReceiverThatHasResumedTheJobBringsItsForgottenAdmitAndPaysOn() {
    forgetAnUnshippedAdmit().remove();
    until(() -> z1.view().disputes(JOB));
    world.zonesReadUnshippedHeads = true;
    z2.operator.recover();
    until(() -> !z2.view().recovery().getSearching());
    assertPaysIn(z2);

    loseTheForgottenRecords();
    awaitTheEnd();

    within(60_000, () -> row(JOB).getLastStep() > paidSteps);
    assertPaysIn(z2);
  }

  @Test
  void anAdmitThatTheLostTailHadOverruledStaysOverruled() {
    Runnable putOriginalDisksBack = new AbortsOnBackups(this).afterAnUnheardAdmit();
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.RETURN);
    putOriginalDisksBack.run();
    seconds(10);
    Network.Tap ofSender = network.hold(it -> it.isAdvance() && it.from().equals("z1"));

    replaceTheSink();
    seconds(5);
    ofSender.deliver();
    awaitTheEnd();

    assertPaysIn(z1);
  }

  @Test
  void aZoneInRecoveryWouldBringAllThatItHasSignedSinceItsBackup() {
    offsite.heal();
    SimulatedSite.Backup backup = z1.backUp();
    long size = z1.view().treeSize();
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    z1.restore(backup);
    until(() -> z1.view().hasLoggedRestore());
    // The search cannot end while a peer is silent.
    network.cut("z1", "z3");
    z1.operator.recover();
    until(() -> holds(z1) && !z1.view().isRestored() && z1.view().countUnconfirmed() == 0);
    seconds(2);
    var probe = network.record(it -> it.from().equals("z1") && it.body() instanceof Request);
    seconds(2);

    assertThat(z1.view().treeSize()).isGreaterThan(size);
    assertThat(probe.packets())
        .isNotEmpty()
        .allMatch(it -> ((Request) it.body()).getAdvance().getConfirmedBelow() <= size);
  }

  @Test
  void aZoneThatChangedKeysInTheLostTailMayDieBeforeItHasBroughtItsRecords() {
    moveAndWait(z1, z2);
    z1.operator.rotateKeys().await();
    seconds(5);
    Network.Tap records = network.hold(it -> it.isAdvance() && !it.from().equals("z3"));
    replaceTheSink();
    awaitPacket(records);
    seconds(2);
    records.remove();
    // Its first call has only some of its records.
    Request first =
        records.packets().stream()
            .filter(it -> it.from().equals("z1"))
            .map(it -> (Request) it.body())
            .findFirst()
            .orElseThrow();
    loseZ1();
    var part = first.toBuilder().setAdvance(first.getAdvance().toBuilder().clearBundles());
    new Call(world, sink, new Caller("z1", Caller.Role.PEER, "1"), part.build()).await();

    recovery.excuse("z1");
    awaitTheEnd();

    assertPaysIn(z2);
  }

  @Test
  void zonesSayThatARecoveringShardIsNotPaying() {
    seconds(15);
    loseZ1();
    replaceTheSink();
    seconds(30);

    assertThat(z2.operator.getZone().await().getGetZone().getShardsNotPayingList())
        .containsExactly(SINK);
    network.heal();
  }

  /** Returns the tap that holds both of z2's verdicts. */
  private Network.Tap forgetAnUnshippedAdmit() {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    until(() -> row(JOB).getHead().getType() == RecordType.ADMIT);
    seconds(4);
    restoreZ2ToGiveASecondVerdict(backup);
    seconds(10);
    return verdicts;
  }

  /** A zone that knew of its restore would mark its Abort, and the sender would ask the sink. */
  private void restoreZ2ToGiveASecondVerdict(SimulatedSite.Backup backup) {
    z1.operator.abort(JOB);
    seconds(1);
    z2.restoreUnnoticed(backup);
    worker(z2).kill();
    z2.addWorker();
  }

  private void loseTheForgottenRecords() {
    replaceTheSink();
    world.books.expectOtherBranchAfter(JOB, row(JOB).getHead().getHash());
  }

  private void restore(SimulatedZone zone, SimulatedSite.Backup backup) {
    zone.restore(backup);
    worker(zone).kill();
    zone.addWorker();
    until(() -> zone.view().hasLoggedRestore());
  }

  @Test
  void aRecoveredZoneBringsTheRecordsThatReuseItsForgottenLeaves() {
    world.zonesReadUnshippedHeads = true;
    offsite.heal();
    SimulatedSite.Backup backup = z1.backUp();
    for (int tour = 0; tour < 3; tour++) {
      moveAndWait(z1, z2);
      seconds(2);
      moveAndWait(z2, z1);
      seconds(2);
    }
    offsite.fail(100);
    restore(z1, backup);
    z1.operator.recover();
    until(() -> !z1.view().recovery().getSearching());
    moveAndWait(z1, z3);
    assertPaysIn(z3);

    replaceTheSink();
    awaitTheEnd();

    assertThat(row(JOB).getHead().getZone()).as("the recovered head").isEqualTo("z3");
    assertPaysIn(z3);
  }

  @Test
  void aReceiversCopyOfAForgottenSealCountsThoughItsSenderHasBeenRecovered() {
    world.zonesReadUnshippedHeads = true;
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);

    recoverZ1AndThenTheSink(backup);

    assertPaysIn(z2);
    assertEveryLostStepIsInDoubt();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobPaysThoughTheRecordThatItsZoneForgotIsLostWithTheSink(boolean isSeal) {
    SimulatedSite.Backup backup = z1.backUp();
    if (isSeal) {
      moveAndWait(z1, z2);
    } else {
      worker(z1).kill();
      z1.addWorker();
      until(() -> row(JOB).getHead().getType() == RecordType.REASSIGN);
    }

    recoverZ1AndThenTheSink(backup);
    seconds(60);

    assertThat(row(JOB).getLastStep()).as("steps after the loss").isGreaterThan(paidSteps);
    assertThat(z1.view().recovery().getSearching()).isFalse();
  }

  @Test
  void originalDisksBringTheirRecordsThoughTheZoneHasAnsweredOnABackup() {
    SimulatedSite.Backup backup = z1.backUp();
    reassignInZ1();
    z1.operator.create("later", "eu").await();
    seconds(3);
    worker(z1).leave();
    seconds(3);
    Runnable putOriginalDisksBack = z1.restoreByMistake(backup);
    replaceTheSink();
    awaitTheEnd();
    assertThat(part("z1").getStage()).isEqualTo(Stage.DONE);

    putOriginalDisksBack.run();
    z1.addWorker();

    assertPaysIn(z1);
    awaitPayment("later");
  }

  @Test
  void aJobPaysOnThoughThoseDisksKnowOfStepsThatTheSinkNoLongerBelieves() {
    acceptVersion2In(z1);
    SimulatedSite.Backup backup = z1.backUp();
    seconds(5);
    worker(z1).kill();
    z1.operator.live().upgrade(JOB, 2);
    until(() -> z1.view().lastKnownStep(JOB) == world.books.steps(JOB));
    Runnable putOriginalDisksBack = z1.restoreByMistake(backup);
    replaceTheSink();
    awaitTheEnd();

    putOriginalDisksBack.run();
    z1.addWorker();

    assertPaysIn(z1);
    assertThat(recovery.stepsPaidAgain()).isGreaterThan(1);
  }

  /** S7. The sink has told the sender of a step that, in the holder, only a dead worker knew of. */
  @Test
  void aStepThatOnlyAnEarlierHolderKnowsOfIsPaidAsNew() {
    offsite.heal();
    Network.Tap seal = network.hold(it -> it.from().equals("z1") && it.isAdvance());
    z1.operator.move(JOB, "z2");
    until(() -> row(JOB).getHead().getType() == RecordType.ADMIT);
    seconds(3);
    offsite.fail(100);
    seconds(3);
    worker(z2).kill();
    seal.remove();
    until(() -> z1.view().lastKnownStep(JOB) == world.books.steps(JOB));

    replaceTheSink();
    z2.addWorker();

    assertPaysIn(z2);
    assertThat(recovery.stepsPaidAgain()).isPositive();
  }

  /** z2 has a copy of the Seal, but nobody has the Reassign before it. */
  @Test
  void aZonesRecoveryGivesUpABranchThatFollowsARecordWhichNobodyHas() {
    SimulatedSite.Backup backup = z1.backUp();
    reassignInZ1();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    restore(z1, backup);
    replaceTheSink();
    awaitTheEnd();
    z1.operator.recover();
    within(60_000, () -> !z1.view().recovery().getSearching());
    assertPaysIn(z1);
    assertThat(holds(z2)).isTrue();

    z2.operator.recover();

    within(60_000, () -> !z2.view().recovery().getSearching());
    assertThat(holds(z2)).as("z2 holds the lost branch").isFalse();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
  }

  /** An excused zone offers its refused records again and again, which is no sign of more. */
  @Test
  void soItDoesIfTheZoneWasExcusedAndItsOffersAreSlow() {
    SimulatedSite.Backup backup = z1.backUp();
    reassignInZ1();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    restore(z1, backup);
    network.cut("z2", SINK);
    replaceTheSink();
    seconds(2);
    recovery.excuse("z2");
    awaitTheEnd();
    network.heal("z2", SINK);
    network.delay(Packet::isAdvanceForRecovery, 2000);

    z2.operator.recover();

    within(60_000, () -> !z2.view().recovery().getSearching());
    assertThat(holds(z2)).as("z2 holds the lost branch").isFalse();
    z1.operator.recover();
    within(60_000, () -> !z1.view().recovery().getSearching());
    assertPaysIn(z1);
  }

  /** z1 has the Seal that brought the job back, but nobody has the Admit before it. */
  @Test
  void soItDoesIfAnAbortHasTakenThatRecordsPlace() {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(it -> it.isVerdict() && it.goes("z2", "z1"));
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    assertPaysIn(z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    restore(z2, backup);
    // It loses nothing, but may now sign a second record at a position.
    z1.restore(z1.backUp());
    verdicts.remove();
    replaceTheSink();
    advances.remove();
    awaitTheEnd();
    z2.operator.recover();
    within(60_000, () -> row(JOB).getHead().getType() == RecordType.ABORT);

    z1.operator.recover();

    within(60_000, () -> !z1.view().recovery().getSearching());
    assertPaysIn(z1);
  }

  @Test
  void anIdThatIsCreatedAgainInheritsNoStepOfTheJobThatWasLost() {
    loseAJobWhoseStepsAreReported();

    z2.operator.create("loan", "eu", 5000, 3).await();

    until(() -> row("loan").getLastStep() > 0);
    assertThat(stepsInDoubt("loan")).isEmpty();
  }

  @Test
  void evenIfTheSinkIsLostAgainWithTheNewReservation() {
    loseAJobWhoseStepsAreReported();
    seconds(3);
    offsite.fail(100);
    z2.operator.create("loan", "eu", 60_000, 3).await();
    until(() -> row("loan").getLastStep() > 0);

    network.heal();
    replaceTheSink();
    awaitTheEnd();

    assertThat(stepsInDoubt("loan")).as("the new job's steps in doubt").hasSize(1);
  }

  private void loseAJobWhoseStepsAreReported() {
    // So that z2 has a record which waits for z3, and never ends its report.
    moveAndWait(z1, z3);
    worker(z3).leave();
    z3.addWorker();
    until(() -> row(JOB).getHead().getType() == RecordType.REASSIGN);
    seconds(2);
    moveAndWait(z3, z2);
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.create("loan", "eu", 1000, 5).await();
    until(() -> world.books.steps("loan") == 2);
    List.of(SINK, "z1", "z2").forEach(site -> network.cut("z3", site));
    replaceTheSink();
    z2.restoreUnnoticed(backup);
    seconds(2);
    recovery.excuse("z3");
    awaitTheEnd();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norDoesItInheritThatJobsStandbyCopy(int epochOfCopy) {
    loseAJobWhoseCopyIsInZ3(epochOfCopy);

    z2.operator.create("loan", "eu").await();

    until(() -> z2.view().standbyOf("loan").equals("z3"));
    assertThat(requireNonNull(z3.view().copy("loan")).getSalt())
        .as("the copy's salt")
        .isEqualTo(z2.view().salt("loan"));
  }

  @Test
  void evenIfTheZoneIsLostBeforeItHasSentItsOwn() {
    loseAJobWhoseCopyIsInZ3(1);
    network.cut("z2", "z3");
    z2.operator.create("loan", "eu").await();
    awaitPayment("loan");

    network.cut("z2", SINK);
    orderTakeover("z2");
    seconds(10);

    assertThat(z3.view().holds("loan")).as("the lost job's state was taken over").isFalse();
    assertThat(z3.view().copy("loan")).as("the lost job's copy").isNull();
  }

  @Test
  void theStandbyThenTakesTheNewJobOverFromAnotherZonesCopy() {
    loseAJobWhoseCopyIsInZ3(1);
    z1.operator.setStandbys(0, "z2").await();
    seconds(2);
    network.cut("z2", "z3");
    z1.operator.create("loan", "eu").await();
    awaitPayment("loan");
    ByteString salt = z1.view().salt("loan");
    assertThat(z1.operator.move("loan", "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    awaitPayment("loan");

    network.cut("z2", SINK);
    orderTakeover("z2");

    until(() -> z3.view().holds("loan"));
    assertThat(z3.view().salt("loan")).as("the salt in z3").isEqualTo(salt);
    awaitPayment("loan");
  }

  @Test
  void norDoesARecoveredZoneStartTheNewJobFromThatCopy() {
    loseAJobWhoseCopyIsInZ3(1);
    SimulatedSite.Backup backup = z3.backUp();
    z3.operator.create("loan", "eu").await();
    awaitPayment("loan");
    z3.restore(backup);
    until(() -> z3.view().hasLoggedRestore());

    z3.operator.recover();
    until(() -> !z3.view().recovery().getSearching());

    assertThat(z3.view().hasLost("loan")).as("the new job is lost, having no state").isTrue();
    z3.operator.retire("loan").await();
  }

  private void loseAJobWhoseCopyIsInZ3(int epochOfCopy) {
    z2.operator.setStandbys(0, "z3").await();
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    network.cut("z2", "z3");
    z2.operator.create("loan", "eu").await();
    if (epochOfCopy == 2) {
      worker(z2).kill();
      z2.addWorker();
      until(() -> row("loan").getHead().getEpoch() == 2);
    }
    network.heal();
    until(() -> z3.view().copy("loan") != null);
    assertThat(requireNonNull(z3.view().copy("loan")).getEpoch()).isEqualTo(epochOfCopy);
    replaceTheSink();
    z2.restoreUnnoticed(backup);
    awaitTheEnd();
  }

  /** No other zone gets that record. */
  private void reassignInZ1() {
    world.sealsTravelAlone = true;
    worker(z1).kill();
    z1.addWorker();
    until(() -> row(JOB).getHead().getType() == RecordType.REASSIGN);
    seconds(2);
  }

  @Test
  void aZonesRecoveryWaitsForTheOffsiteLogAndSaysSo() {
    forgetAnUnshippedAdmit().remove();
    until(() -> z1.view().disputes(JOB));
    z2.operator.recover();
    seconds(30);
    assertThat(z2.operator.getZone().await().getGetZone().getRecovery().getWaitingForList())
        .containsExactly(SINK);

    offsite.heal();

    assertPaysIn(z2);
  }

  private void recoverZ1AndThenTheSink(SimulatedSite.Backup backup) {
    seconds(3);
    restore(z1, backup);
    z1.operator.recover();
    seconds(30);
    loseTheForgottenRecords();
    awaitTheEnd();
  }

  @Test
  void stepsBehindAStoredStateAreListedWithoutEffectsThoughTheWorkerIsDead() {
    storeUnshippedStatesIn(z1);
    seconds(5);
    moveAndWait(z1, z2);
    z2.workers().getFirst().kill();
    z1.workers().getFirst().kill();
    seconds(2);

    replaceTheSink();
    z2.addWorker();

    assertPaysIn(z2);
    assertThat(recovery.inDoubt())
        .hasSizeGreaterThan(2)
        .anyMatch(it -> it.getStateHash().isEmpty());
    assertThat(part("z1").getUnheardWorkersList()).hasSize(1);
  }

  @Test
  void aWriteOffWaitsForTheLostRecordsOfAnExcusedZoneThatReturns() {
    offsite.heal();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    seconds(2);
    offsite.fail(100);
    moveAndWait(z2, z3);
    assertPaysIn(z3);
    List.of(SINK, "z1", "z3").forEach(site -> network.cut("z2", site));
    List.of(SINK, "z1").forEach(site -> network.cut("z3", site));
    replaceTheSink();
    seconds(2);
    List.of("z2", "z3").forEach(recovery::excuse);
    awaitTheEnd();
    var writeOff = WriteOffRequest.newBuilder().setZone("z2").setForce(true).setNoWait(true);
    new Call(world, sink, OPERATOR, Request.newBuilder().setWriteOff(writeOff).build()).await();
    Network.Tap records =
        network.hold(
            it -> it.body() instanceof Request request && request.getAdvance().getRecovery() > 0);

    List.of(SINK, "z1").forEach(site -> network.heal("z3", site));
    seconds(20);

    assertThat(recovery.info().getDeclaredLostList())
        .singleElement()
        .satisfies(it -> assertThat(it.getWaitingForList()).containsExactly("z3"));
    records.remove();
    until(() -> recovery.info().getDeclaredLostCount() == 0);
    assertPaysIn(z3);
  }

  @Test
  void nothingPaysUntilAZoneThatIsDownIsExcusedAndItReportsWhenItReturns() {
    world.sealsTravelAlone = true;
    String own = createJobs(z3, "eu", 1, 500).getFirst();
    moveAndWait(z1, z3);
    assertPaysIn(z3);
    worker(z3).leave();
    z3.addWorker();
    until(() -> row(JOB).getHead().getType() == RecordType.REASSIGN);
    assertPaysIn(z3);
    seconds(1);
    moveAndWait(z3, z2);
    String other = createJobs(z1, "eu", 1, 500).getFirst();
    List.of(SINK, "z1", "z2").forEach(site -> network.cut("z3", site));
    seconds(1);
    long ownSteps = world.books.steps(own);

    replaceTheSink();
    long otherSteps = world.books.steps(other);
    seconds(30);
    assertThat(world.books.steps(other)).isEqualTo(otherSteps);
    assertThat(recovery.info().getAwaiting()).startsWith("is being recovered").endsWith("from z3");

    recovery.excuse("z3");
    awaitPayment(other);
    sink.replaceLeader();
    z2.replaceLeader();
    assertPaysNothingFor(10);
    assertThat(part("z2").getStage()).as("it lacks z3's Reassign").isEqualTo(Stage.SENDING_RECORDS);

    network.heal();
    assertPaysIn(z2);
    awaitPayment(own);
    assertThat(stepsInDoubt(own)).hasSize((int) ownSteps);
    assertEveryLostStepIsInDoubt();
  }

  /** So may one on a branch that the sink has refused, which it can never judge. */
  @Test
  void aRecordThatWaitsForAnExcusedZoneHoldsUpNoOtherZonesRecovery() {
    moveAndWait(z1, z3);
    assertPaysIn(z3);
    worker(z3).leave();
    z3.addWorker();
    until(() -> row(JOB).getHead().getType() == RecordType.REASSIGN);
    seconds(2);
    moveAndWait(z3, z2);
    assertPaysIn(z2);
    moveAndWait(z2, z1);
    List.of(SINK, "z1", "z2").forEach(site -> network.cut("z3", site));
    replaceTheSink();
    seconds(2);
    recovery.excuse("z3");
    awaitTheEnd();

    z2.operator.recover();

    until(() -> !z2.view().isRestored());
  }

  @Test
  void aJobThatTheSinkLacksMayBeInAnExcusedZoneUntilThatReturns() {
    var get = Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs("lost"));
    var auditor = new Caller(SINK, Caller.Role.AUDITOR, "ada");
    Supplier<SinkJob> asked =
        () -> new Call(world, sink, auditor, get.build()).await().getGetHeads().getJobs(0);
    network.cut("z2", SINK);
    network.cut("z2", "z1");
    network.cut("z2", "z3");
    replaceTheSink();
    seconds(2);
    recovery.excuse("z2");
    assertPaysIn(z1);
    assertThat(asked.get().getMayBeInList()).containsExactly("z2");

    network.heal();
    seconds(20);

    assertThat(asked.get().getMayBeInList()).isEmpty();
  }

  @Test
  void aJobThatOnlyPassedThroughAnExcusedZonePaysAtOnce() {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    moveAndWait(z2, z3);
    assertPaysIn(z3);
    List.of(SINK, "z1", "z3").forEach(site -> network.cut("z2", site));

    replaceTheSink();
    seconds(2);
    recovery.excuse("z2");

    assertPaysIn(z3);
  }

  /**
   * The shard refuses its other calls until then, and each refusal closes the link for a moment.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void anExcusedZoneReportsThoughItsOtherCallsAreRefusedAllTheTime(int laterMs) {
    createJobs(z3, "eu", 1, 500);
    SimulatedSite.Backup backup = z3.backUp();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("true")).await();
    seconds(2);
    z3.restore(backup);
    network.cut("z3", SINK);
    until(() -> z3.view().isRestored());
    replaceTheSink();
    seconds(2);
    recovery.excuse("z3");
    awaitTheEnd();
    network.setRoundTrip("z3", SINK, 4);
    z3.setQuorumDelay(100 + laterMs);
    z3.replaceLeader();

    network.heal();

    until(() -> part("z3").getStage() == Stage.DONE);
  }

  /** The operator settles a listed step by hand, so a second recovery must not pay it as new. */
  @Test
  void aStepIsListedInDoubtOnlyOnceItsLineIsShipped() {
    seconds(3);
    network.cut("z1", SINK);
    replaceTheSink();
    seconds(2);
    recovery.excuse("z1");
    awaitTheEnd();
    seconds(2);
    offsite.setFull(true);
    network.heal();
    until(() -> row(JOB).getLastStep() > shippedSteps);

    var request = Request.newBuilder().setListInDoubt(ListInDoubtRequest.getDefaultInstance());
    Call list = new Call(world, sink, OPERATOR, request.build());
    seconds(5);
    boolean wasListed = list.isAnswered() && list.await().hasListInDoubt();
    offsite.setFull(false);

    assertThat(wasListed).as("listed before it was shipped").isFalse();
    assertThat(stepsInDoubt(JOB)).startsWith(shippedSteps + 1);
  }

  @Test
  void aJobThatLeftAnExcusedZonePaysAtOnce() {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    List.of(SINK, "z2", "z3").forEach(site -> network.cut("z1", site));

    replaceTheSink();
    seconds(2);
    recovery.excuse("z1");

    assertPaysIn(z2);
  }

  @Test
  void oldReplicasThatStillRunReleaseNothingAfterTheClaimAndHalt() {
    seconds(3);
    long seen = reader.last();

    recovery.claim();
    assertPaysIn(z1);
    offsite.heal();
    until(sink::hasHalted);
    seconds(3);

    assertThat(recovery.info().getHalted()).contains("recovered on other replicas");
    assertThat(reader.last()).isEqualTo(seen);
    recovery.replaceReplicas();
    assertPaysIn(z1);
    assertThat(recovery.stepsPaidAgain()).isZero();
  }

  @Test
  void oldReplicasThatCannotSeeTheLogHaltAtAZonesNewMark() {
    seconds(3);
    SimulatedSite.Backup old = sink.backUp();
    replaceTheSink();
    assertPaysIn(z1);
    z1.workers().getFirst().pause();
    seconds(1);
    SimulatedSite.Backup recovered = sink.backUp();
    offsite.fail(100);

    sink.restore(old);
    until(sink::hasHalted);

    assertThat(recovery.info().getHalted()).contains("recovered on other replicas");
    offsite.heal();
    sink.restore(recovered);
    z1.workers().getFirst().resume();
  }

  @Test
  void aWorkerThatCannotReportShowsItsLostStepsByItsNextWrite() {
    worker(z1)
        .setMistake(report ->
            report.hasInventory()
                ? report.toBuilder()
                    .setInventory(report.getInventory().toBuilder().clearReportedRecoveries())
                    .build()
                : report);
    network.hold(it -> it.body() instanceof Request request && request.getId() > 1L << 52);
    seconds(10);

    replaceTheSink();

    assertPaysIn(z1);
    assertEveryLostStepIsInDoubt();
    assertThat(part("z1").getUnheardWorkersList()).containsExactly(worker(z1).id);
  }

  @Test
  void aZoneThatNeverHeldTheJobIsNotBelievedAndNobodyIsOnceTheJobHasPaid() {
    Network.Tap slow = network.hold(it -> it.goes("z2", SINK));
    seconds(5);
    replaceTheSink();
    seconds(5);

    assertThat(claimStep("z3", paidSteps + 50).hasReportSteps()).isTrue();
    assertThat(claimStep("z3", Long.MAX_VALUE).getReportSteps().getMore()).isTrue();
    slow.remove();
    assertPaysIn(z1);
    assertThat(claimStep("z1", paidSteps + 500).hasReportSteps()).isTrue();
    moveAndWait(z1, z3);
    assertPaysIn(z3);

    assertEveryLostStepIsInDoubt();
  }

  @Test
  void aSecondLossInMidRecoveryLosesNothingMore() {
    moveAndWait(z1, z2);
    seconds(5);
    Network.Tap slow = network.hold(it -> it.goes("z3", SINK));
    replaceTheSink();
    until(() -> part("z2").getStage() == Stage.SENDING_RECORDS);
    seconds(1);
    offsite.fail(100);
    seconds(2);

    recovery.run();
    offsite.heal();
    slow.remove();

    assertPaysIn(z2);
    assertEveryLostStepIsInDoubt();
  }

  @Test
  void anInstructionThatALostStepActedOnIsConsumedByOneStepOfTheLedger() {
    offsite.heal();
    z1.operator.createLive("live", "eu", 3_600_000).await();
    until(() -> world.books.steps("live") == 1);
    Network.Tap writes =
        network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    z1.operator.live().send("live", List.of("secret-1")).await();
    offsite.fail(100);
    writes.remove();
    awaitPayment("live");
    seconds(1);

    replaceTheSink();
    awaitTheEnd();
    seconds(10);

    assertThat(row("live").getLastStep()).isEqualTo(2);
    assertThat(row("live").getLive().getConsumed()).isOne();
    assertThat(stepsInDoubt("live")).isEmpty();
    z1.operator.live().send("live", List.of("secret-2")).await();
    until(() -> row("live").getLastStep() == 3);
    assertThat(row("live").getLive().getConsumed()).isEqualTo(2);
    z1.operator.retire("live").await();
  }

  @Test
  void anIdleShardShipsANewStandbyNote() {
    offsite.heal();
    Network.Tap writes = network.hold(it -> !writesIn(it).isEmpty());
    seconds(2);
    z1.operator.setStandbys(0, "z3").await();
    seconds(2);
    loseZ1();
    replaceTheSink();
    writes.remove();
    seconds(2);
    recovery.excuse("z1");

    takeZ1Over();
  }

  @Test
  void aRecordThatATakeoverMadeVoidDoesNotHideTheZonesTrueOnes() {
    offsite.heal();
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    loseZ1();
    takeZ1Over();
    offsite.fail(100);
    moveAndWait(z3, z2);
    assertPaysIn(z2);
    network.heal("z1", "z2");
    z1.operator.move(JOB, "z2");
    seconds(5);

    replaceTheSink();
    network.heal();

    assertPaysIn(z2);
  }

  @Test
  void aSenderBringsALostAdmitAgainThoughItsTakeoverIsPending() {
    world.zonesReadUnshippedHeads = true;
    offsite.heal();
    z1.operator.setStandbys(0, "z3").await();
    z2.operator.setStandbys(0, "z1").await();
    seconds(5);
    var _ = network.hold(it -> it.from().equals("z2") && it.isAdvance());
    moveAndWait(z1, z2);
    seconds(2);
    List.of(SINK, "z1", "z3").forEach(site -> network.cut("z2", site));
    Network.Tap admit = network.hold(Packet::isAdvance);
    orderTakeover("z2");
    offsite.fail(100);
    admit.remove();
    awaitPacket(network.record(RecoveredSinkTest::hasTakeovers));

    replaceTheSink();
    recovery.excuse("z2");

    assertPaysIn(z1);
  }

  @Test
  void aTakeoverThatCitesALostAbsenceIsRefusedDuringTheNextOne() {
    offsite.heal();
    z1.operator.setStandbys(0, "z3").await();
    z2.operator.setStandbys(0, "z3").await();
    seconds(5);
    loseZ1();
    // A standby hears only of an absence that is shipped, so the log must lose its end.
    Network.Tap writes = network.hold(it -> it.body() instanceof Request call && call.hasWrite());
    seconds(10);
    Runnable loseTheEnd = offsite.snapshot();
    Network.Tap takeovers = network.hold(RecoveredSinkTest::hasTakeovers);
    sink.call(Call.CLIENT, OPERATOR, takeoverOf("z1"), _ -> {});
    awaitPacket(takeovers);
    loseTheEnd.run();
    replaceTheSink();
    writes.remove();
    List.of(SINK, "z2", "z3").forEach(site -> network.heal("z1", site));
    awaitTheEnd();
    network.cut("z2", SINK);
    orderTakeover("z2");

    takeovers.remove();

    seconds(10);
    moveAndWait(z1, z3);
  }

  @Test
  void aTakeoverAfterAGapIsRefusedOnceItsAbsenceHasEnded() {
    offsite.heal();
    z2.operator.setStandbys(0, "z3").await();
    seconds(5);
    // A standby builds only on what is shipped, so the gap needs a log that has lost its end.
    network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    seconds(2);
    Runnable loseTheEnd = offsite.snapshot();
    SimulatedSite.Backup backup = z1.backUp();
    reassignInZ1();
    moveAndWait(z1, z2);
    seconds(5);
    List.of(SINK, "z1", "z3").forEach(site -> network.cut("z2", site));
    seconds(10);
    Network.Tap takeovers = network.hold(RecoveredSinkTest::hasTakeovers);
    sink.call(Call.CLIENT, OPERATOR, takeoverOf("z2"), _ -> {});
    awaitPacket(takeovers);
    loseTheEnd.run();
    restore(z1, backup);
    replaceTheSink();
    takeovers.remove();
    network.heal();
    awaitTheEnd();
    seconds(10);

    Network.Tap later = network.record(RecoveredSinkTest::hasTakeovers);
    seconds(10);
    assertThat(later.packets()).as("offers of the Takeover").isEmpty();
  }

  private static Request takeoverOf(String zone) {
    return Request.newBuilder()
        .setOrderTakeover(OrderTakeoverRequest.newBuilder().setZone(zone))
        .build();
  }

  @Test
  void aRecordThatOnlyAPeerCarriedIsBroughtAgain() {
    world.expectForks();
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    worker(z1).leave();
    z1.addWorker();
    until(() -> z1.view().unconfirmedRecords(JOB) > 0);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z1.restore(backup);
    advances.remove();
    assertPaysIn(z2);
    seconds(1);

    replaceTheSink();
    seconds(30);

    assertThat(row(JOB).getHead().getZone()).as("the recovered head").isEqualTo("z2");
  }

  @Test
  void aJobThatWasTakenOverStaysWithItsStandby() {
    offsite.heal();
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    loseZ1();
    takeZ1Over();
    assertPaysIn(z3);
    offsite.fail(100);
    seconds(5);

    replaceTheSink();
    seconds(2);
    recovery.excuse("z1");

    assertPaysIn(z3);
    network.heal();
    until(() -> !holds(z1));
    assertEveryLostStepIsInDoubt();
  }

  /** The holder can learn of a Takeover by looking the job up, or from a refused record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneKeepsAJobWhoseTakeoverIsLostWithTheSink(boolean writesARecord) {
    offsite.heal();
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    loseZ1();
    Network.Tap takeovers = network.hold(RecoveredSinkTest::hasTakeovers);
    orderTakeover("z1");
    awaitPacket(takeovers);
    offsite.fail(100);
    takeovers.deliver();
    until(() -> row(JOB).getHead().getType() == RecordType.TAKEOVER);
    if (writesARecord) {
      worker(z1).kill();
      z1.addWorker();
      until(() -> z1.view().unconfirmedRecords(JOB) > 0);
    }
    network.heal();
    seconds(10);

    takeovers = network.hold(RecoveredSinkTest::hasTakeovers);
    replaceTheSink();
    until(() -> recovery.info().getAbsencesCount() == 0);
    takeovers.remove();

    assertPaysIn(z1);
  }

  private static boolean hasTakeovers(Packet packet) {
    return packet.body() instanceof Request request && request.getAdvance().getHasTakeovers();
  }

  @Test
  void theStepAfterOneInDoubtWaitsForTheDueTimeThatWasStoredWithItsState() {
    loseTheFirstOfTwoSteps(0);

    worker(z2).jumpClock(100_000);

    seconds(60);
    assertThat(world.books.steps("loan")).isOne();
    within(40_000, () -> world.books.steps("loan") == 2);
  }

  @Test
  void itIsRefusedIfItsWriteDoesNotSayWhenItIsDue() {
    loseTheFirstOfTwoSteps(0);
    Network.Tap writes = network.hold(it -> it.from().equals("z2") && !writesIn(it).isEmpty());
    worker(z2).jumpClock(100_000);
    awaitPacket(writes);
    Write write = writesIn(writes.packets().getFirst()).getFirst();
    var request =
        WriteRequest.newBuilder().addWrites(write.toBuilder().clearDueMs()).setWorker("old");

    Call first =
        new Call(
            world,
            sink,
            new Caller("z2", Caller.Role.WORKER, "old"),
            Request.newBuilder().setWrite(request).build());
    assertThat(first.await().getWrite().getResults(0).getLastStep())
        .as("the gap is filled")
        .isOne();

    Reply reply = first.again().await();

    assertThat(reply.getWrite().getResults(0).getProblem()).contains("follows a step in doubt");
  }

  private static List<Write> writesIn(Packet packet) {
    return packet.body() instanceof Request request
        ? request.getWrite().getWritesList()
        : List.of();
  }

  /** z2 takes the job over from a copy that is past that step, and so cannot replay it. */
  private void loseTheFirstOfTwoSteps(int clocksAheadMs) {
    storeUnshippedStatesIn(z1);
    offsite.heal();
    z1.operator.setStandbys(0, "z2").await();
    seconds(5);
    Network.Tap writes = network.hold(it -> !writesIn(it).isEmpty());
    z1.operator.create("loan", "eu", 100_000, 2).await();
    seconds(1);
    offsite.fail(100);
    if (clocksAheadMs != 0) {
      setTheSinksClocksAhead(clocksAheadMs);
    }
    writes.deliver();
    until(() -> world.books.steps("loan") == 1);
    seconds(1);
    worker(z1).leave();
    until(() -> requireNonNull(z2.view().copy("loan")).getStep() == 1);
    loseZ1();
    sink.machines.forEach(it -> it.setWallAhead(0));
    replaceTheSink();
    seconds(2);
    recovery.excuse("z1");
    awaitTheEnd();
    orderTakeover("z1");
    until(() -> worker(z2).epochOf("loan") > 0);
  }

  @Test
  void aLeaderWhoseClockIsBehindPaysNothingEarlyAfterAStepInDoubt() {
    z1.operator.create("loan", "eu", 100_000, 2).await();
    until(() -> world.books.steps("loan") == 1);
    // The zone hears of the step in the answer to a Reassign, but not of its due time.
    worker(z1).kill();
    z1.addWorker();
    seconds(5);
    worker(z1).kill();
    seconds(5);
    replaceTheSink();
    SinkTerm leader = requireNonNull(sink.leader());
    sink.machines.get((int) (leader.number % 3)).setWallAhead(-600_000);
    awaitTheEnd();
    assertThat(stepsInDoubt("loan")).containsExactly(1L);

    z1.addWorker();

    seconds(60);
    assertThat(world.books.steps("loan")).isOne();
    within(60_000, () -> world.books.steps("loan") == 2);
  }

  /** The clocks are set before the log ends, and again once the shard is recovered. */
  @ParameterizedTest
  @CsvSource({"0, 0", "600000, 600000", "600000, 0", "-600000, -600000", "-600000, 0", "0, 600000"})
  void settingTheDateMakesNoStepEarlyAfterOneInDoubt(int aheadBeforeMs, int aheadAfterMs) {
    offsite.heal();
    sink.machines.forEach(it -> it.setWallAhead(aheadBeforeMs));
    seconds(20);
    // An idle shard does not ship its date.
    z1.operator.create("other", "eu", 1000, 2).await();
    seconds(5);
    offsite.fail(100);
    z1.operator.create("loan", "eu", 100_000, 2).await();
    until(() -> world.books.steps("loan") == 1);
    long paidMs = world.time.nowMs();
    worker(z1).kill();
    z1.addWorker();
    seconds(5);
    worker(z1).kill();
    seconds(5);
    replaceTheSink();
    awaitTheEnd();
    assertThat(stepsInDoubt("loan")).containsExactly(1L);
    sink.machines.forEach(it -> it.setWallAhead(aheadAfterMs));
    seconds(5);

    z1.addWorker();

    int setBackMs = Math.max(0, aheadBeforeMs - aheadAfterMs);
    within(130_000 + setBackMs, () -> world.books.steps("loan") == 2);
    assertThat(world.time.nowMs() - paidMs).isGreaterThanOrEqualTo(100_000);
  }

  /** A zone may store that time with a state from the middle of a replay, and report it later. */
  @Test
  void aRepeatGetsTheSameDueTimeOnceLaterStepsArePaid() {
    offsite.heal();
    setTheSinksClocksAhead(-600_000);
    Write first = payTheFirstOfThreeSteps();
    Written asTheLast = send(first);

    until(() -> world.books.steps("loan") == 2);

    assertThat(asTheLast.getResult()).isEqualTo(Written.Result.REPEATED);
    assertThat(send(first).getDueMs()).isPositive().isEqualTo(asTheLast.getDueMs());
  }

  @Test
  void thatTimeMakesNoStepEarlyThoughTheDateWasSetBackAndThenForward() {
    setTheSinksClocksAhead(-600_000);
    Write first = payTheFirstOfThreeSteps();
    until(() -> world.books.steps("loan") == 2);
    setTheSinksClocksAhead(0);
    long dueMs = send(first).getDueMs();

    worker(z1).kill();
    replaceTheSink();
    awaitTheEnd();
    claim("z1", KnownStep.newBuilder().setJob("loan").setStep(1).setDueMs(dueMs));
    assertThat(stepsInDoubt("loan")).containsExactly(1L);
    z1.addWorker();

    within(25_000, () -> world.books.steps("loan") == 3);
  }

  /** Such a repeat counts its delay from the date of the recovery. */
  @Test
  void norDoesTheRepeatOfAStepInDoubt() {
    offsite.heal();
    setTheSinksClocksAhead(-600_000);
    seconds(3);
    offsite.fail(100);
    Write first = payTheFirstOfThreeSteps();
    until(() -> world.books.steps("loan") == 2);
    replaceTheSink();
    awaitTheEnd();
    seconds(3);
    assertThat(stepsInDoubt("loan")).containsExactly(1L, 2L);
    Head head = row("loan").getHead();
    Write repeat = first.toBuilder().setEpoch(head.getEpoch()).setOpening(head.getHash()).build();
    long dueMs = send(repeat).getDueMs();

    setTheSinksClocksAhead(0);

    assertThat(send(repeat).getDueMs()).isPositive().isCloseTo(dueMs, Offset.offset(1000L));
  }

  private Write payTheFirstOfThreeSteps() {
    Network.Tap writes =
        network.hold(it -> writesIn(it).stream().anyMatch(write -> write.getJob().equals("loan")));
    z1.operator.create("loan", "eu", 20_000, 3).await();
    awaitPacket(writes);
    Write first =
        writesIn(writes.packets().getFirst()).stream()
            .filter(it -> it.getJob().equals("loan"))
            .findFirst()
            .orElseThrow();
    writes.deliver();
    until(() -> world.books.steps("loan") == 1);
    return first;
  }

  /** The date is set back with or before the log's end, and the new machines' clocks are right. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aDueTimeThatIsReportedHoldsThoughTheDateWasSetBack(boolean isShipped, boolean byTheZone) {
    storeUnshippedStatesIn(z1);
    if (isShipped) {
      offsite.heal();
    }
    setTheSinksClocksAhead(-600_000);
    z1.operator.create("other", "eu", 1000, 2).await();
    seconds(5);
    offsite.fail(100);
    z1.operator.create("loan", "eu", 100_000, 2).await();
    until(() -> world.books.steps("loan") == 1);
    long paidMs = world.time.nowMs();
    seconds(1);
    if (byTheZone) {
      worker(z1).leave();
      seconds(5);
    }
    replaceTheSinkWithRightClocks();
    assertThat(stepsInDoubt("loan")).containsExactly(1L);

    z1.workers().forEach(SimulatedWorker::kill);
    z1.addWorker();

    within(130_000, () -> world.books.steps("loan") == 2);
    assertThat(world.time.nowMs() - paidMs).isBetween(99_000L, 105_000L);
  }

  @Test
  void soDoesOneThatComesWithTheNextWrite() {
    loseTheFirstOfTwoSteps(-600_000);

    worker(z2).jumpClock(100_000);

    seconds(40);
    assertThat(world.books.steps("loan")).isOne();
    within(60_000, () -> world.books.steps("loan") == 2);
  }

  private void setTheSinksClocksAhead(int ms) {
    sink.machines.forEach(it -> it.setWallAhead(ms));
    seconds(3);
  }

  private void replaceTheSinkWithRightClocks() {
    sink.machines.forEach(it -> it.setWallAhead(0));
    replaceTheSink();
    awaitTheEnd();
  }

  @Test
  void aJobWhoseLastStepIsInDoubtMayBecomeLiveWithANewVersion() {
    offsite.heal();
    z1.deployNextVersion();
    seconds(1);
    z1.operator.live().accept(PayingJob.KIND, 2).await();
    seconds(2);
    offsite.fail(100);
    z1.operator.create("loan", "eu", 100_000, 2).await();
    until(() -> world.books.steps("loan") == 1);
    replaceTheSink();
    awaitTheEnd();
    seconds(5);
    assertThat(askForTheInputOfStep2().getProblem())
        .as("the version of the step in doubt is live")
        .contains("nobody knows what that step saw");

    z1.operator.live().upgrade("loan", 2).await();
    until(() -> row("loan").getVersions().getStartsCount() == 1);

    assertThat(askForTheInputOfStep2().getProblem()).isEmpty();
    assertThat(askForTheInputOfStep2().getInputsList())
        .extracting(StepInput::getStep)
        .containsExactly(2L);
  }

  /** The zone has given up on the worker that knows of the lost steps. */
  @Test
  void aLateReportPutsNoStepOfANewVersionInDoubt() {
    acceptVersion2In(z1);
    seconds(5);
    SimulatedWorker late = worker(z1);
    replaceTheSink();
    late.pause();
    awaitTheEnd();
    z1.operator.live().setPaused(JOB, true).await();
    z1.addWorker();
    upgradeAndAssertThatVersion2FollowsTheLog(z1);

    late.resume();
    seconds(5);

    z1.operator.live().setPaused(JOB, false).await();
    assertPaysIn(z1);
    assertThat(stepsInDoubt(JOB)).isEmpty();
  }

  @Test
  void norDoesOneThatIsBelievedOnlyWhenTheJobComesBack() {
    acceptVersion2In(z1, z2);
    offsite.heal();
    z1.operator.setStandbys(0, "z2").await();
    seconds(5);
    offsite.fail(100);
    seconds(5);
    loseZ1();
    replaceTheSink();
    seconds(2);
    recovery.excuse("z1");
    awaitTheEnd();
    worker(z2).cutFromSink();
    orderTakeover("z1");
    until(() -> holds(z2));
    z2.operator.live().setPaused(JOB, true).await();
    worker(z2).resume();
    upgradeAndAssertThatVersion2FollowsTheLog(z2);

    network.heal();
    until(() -> part("z1").getStage() == Stage.DONE && !holds(z1));
    moveAndWait(z2, z1);

    z1.operator.live().setPaused(JOB, false).await();
    assertPaysIn(z1);
    assertThat(stepsInDoubt(JOB)).isEmpty();
  }

  private void acceptVersion2In(SimulatedZone... zones) {
    offsite.heal();
    for (SimulatedZone zone : zones) {
      zone.deployNextVersion();
      seconds(1);
      zone.operator.live().accept(PayingJob.KIND, 2).await();
    }
    seconds(2);
    offsite.fail(100);
  }

  private void upgradeAndAssertThatVersion2FollowsTheLog(SimulatedZone holder) {
    holder.operator.live().upgrade(JOB, 2).await();
    until(() -> row(JOB).getVersions().getStartsCount() == 1);
    assertThat(row(JOB).getVersions().getStarts(0).getFirstStep())
        .isEqualTo(shippedSteps + 1)
        .isLessThan(paidSteps);
  }

  private Written askForTheInputOfStep2() {
    Head head = row("loan").getHead();
    var question =
        Write.newBuilder()
            .setJob("loan")
            .setEpoch(head.getEpoch())
            .setOpening(head.getHash())
            .setStep(2)
            .setInput(StepInput.getDefaultInstance());
    return send(question.build());
  }

  private Written send(Write write) {
    var request =
        Request.newBuilder().setWrite(WriteRequest.newBuilder().addWrites(write).setWorker("live"));
    var worker = new Caller("z1", Caller.Role.WORKER, "live");
    return new Call(world, sink, worker, request.build()).await().getWrite().getResults(0);
  }

  @Test
  void aZoneThatWasLostWithTheSinkIsTakenOverFromACopyThatIsAheadOfTheLog() {
    storeUnshippedStatesIn(z1);
    offsite.heal();
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    offsite.fail(100);
    seconds(150);
    loseZ1();

    replaceTheSink();
    seconds(2);
    recovery.excuse("z1");
    takeZ1Over();

    // Only z1 knew of the steps after the copy. They are paid as new ones, each after its delay.
    until(() -> recovery.stepsPaidAgain() > 0);
    within(120_000, () -> row(JOB).getLastStep() > paidSteps);
    assertThat(stepsInDoubt(JOB))
        .startsWith(shippedSteps + 1)
        .hasSize((int) (paidSteps - shippedSteps - recovery.stepsPaidAgain()));
  }

  @Test
  void soIsAJobWhoseVisitToTheStandbyTheSinkHasLost() {
    offsite.heal();
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    offsite.fail(100);
    reassignInZ1();
    moveAndWait(z1, z3);
    moveAndWait(z3, z1);
    until(() -> z1.view().standbyOf(JOB).equals("z3"));
    loseZ1();

    loseTheForgottenRecords();
    seconds(2);
    recovery.excuse("z1");
    takeZ1Over();

    long step = row(JOB).getLastStep();
    until(() -> row(JOB).getLastStep() > step);
  }

  /** As a zone of 0.5.0 does, it then stores states whose steps the log lacks. */
  private void storeUnshippedStatesIn(SimulatedZone zone) {
    worker(zone)
        .setMistake(report -> {
          WorkerReport.Builder early = report.toBuilder();
          early.getJobsBuilderList().forEach(it -> it.setPosition(1));
          return early.build();
        });
  }

  private void loseZ1() {
    List.of(SINK, "z2", "z3").forEach(site -> network.cut("z1", site));
  }

  private void takeZ1Over() {
    orderTakeover("z1");
    until(() -> holds(z3));
  }

  private void orderTakeover(String zone) {
    seconds(10);
    Reply reply = new Call(world, sink, OPERATOR, takeoverOf(zone)).await();
    assertThat(reply.getOrderTakeover().hasAbsence()).isTrue();
  }

  private void replaceTheSink() {
    // Let the workers hear of every payment, so that each lost step is known to someone.
    Network.Tap writes =
        network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    world.time.runFor(200);
    paidSteps = world.books.steps(JOB);
    recovery.run();
    shippedSteps = row(JOB).getLastStep();
    offsite.heal();
    writes.remove();
  }

  private void awaitTheEnd() {
    until(() -> !recovery.info().getRecovery().getUnderWay());
  }

  private void assertEveryLostStepIsInDoubt() {
    assertThat(stepsInDoubt(JOB))
        .isNotEmpty()
        .isEqualTo(LongStream.rangeClosed(shippedSteps + 1, paidSteps).boxed().toList());
    assertThat(recovery.stepsPaidAgain()).isZero();
  }

  private List<Long> stepsInDoubt(String job) {
    return recovery.inDoubt().stream()
        .filter(it -> it.getJob().equals(job))
        .map(Payment::getStep)
        .toList();
  }

  private Reply claimStep(String zone, long step) {
    return claim(zone, KnownStep.newBuilder().setJob(JOB).setStep(step));
  }

  private Reply claim(String zone, KnownStep.Builder step) {
    var report = ReportStepsRequest.newBuilder().setRecovery(1).addSteps(step);
    var worker = new Caller(zone, Caller.Role.WORKER, "other");
    return new Call(world, sink, worker, Request.newBuilder().setReportSteps(report).build())
        .await();
  }

  private RecoveringZone part(String zone) {
    return recovery.info().getRecovery().getZonesList().stream()
        .filter(it -> it.getZone().equals(zone))
        .findAny()
        .orElseThrow();
  }

  private SinkJob row(String job) {
    return requireNonNull(sink.ledger().job(job));
  }
}

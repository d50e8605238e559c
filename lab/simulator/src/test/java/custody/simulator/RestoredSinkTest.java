package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.GetSinkRequest;
import custody.api.JobReport;
import custody.api.Mark;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.WriteOffRequest;
import custody.core.Committed;
import custody.core.Key;
import custody.core.log.Command;
import custody.core.log.HistoryRow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R14. Each story that loses data ends by finding it again, after which everything must settle. */
final class RestoredSinkTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();

  @Test
  void aZonesLogHaltsItBeforeANewWorkerPaysOldStepsAgain() {
    SimulatedSite.Backup old = backUpAndPayWithOnlyZ1Hearing();
    SimulatedSite.Backup whole = sink.backUp();
    z1.workers().getFirst().kill();
    z1.depose().loop().kill();

    sink.restore(old);
    z1.elect();
    z1.addWorker();

    assertPaysNothingFor(20);
    sink.replaceLeader();
    assertThat(info().getHalted()).contains("restore", "z1/peer/");
    sink.restore(whole);
    network.heal();
    assertPaysIn(z1);
  }

  @Test
  void aZoneWhoseJobCameBackUnconfirmedIsHeardAfterAColdStart() {
    Network.Tap advances = network.hold(packet -> packet.goes("z1", SINK) && packet.isAdvance());
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    assertPaysIn(z2);
    moveAndWait(z2, z3);
    z3.operator.move(JOB, "z1");
    until(() -> holds(z1));

    sink.restore(sink.backUp());
    advances.remove();

    assertPaysIn(z1);
  }

  @Test
  void aNewWorkerShowsTheMarkOfAZoneThatCannotReachTheSink() {
    SimulatedSite.Backup old = backUpAndPayWithOnlyZ1Hearing();
    SimulatedSite.Backup whole = sink.backUp();
    network.cut("z1", SINK);
    z1.workers().getFirst().kill();

    sink.restore(old);
    z1.addWorker();

    assertPaysNothingFor(20);
    sink.restore(whole);
  }

  @Test
  void aNewWorkerWaitsForItsZoneWhichHasTheMarkOfTheDeadOne() {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    Network.Tap allButWrites =
        network.hold(it ->
            it.body() instanceof Request request
                && it.to().equals(SINK)
                && !request.hasWrite()
                && !request.hasGetSink());
    seconds(2);
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    seconds(2);
    SimulatedWorker payer = z1.workers().getFirst();
    payer.pause();
    seconds(2);
    payer.kill();
    SimulatedSite.Backup whole = sink.backUp();
    z1.replaceLeader();

    sink.restore(old);
    z1.addWorker();
    allButWrites.remove();

    assertPaysNothingFor(30);
    assertThat(info().getHalted()).contains("z1");
    sink.restore(whole);
  }

  @Test
  void aZoneStoresAMarkAsItGetsIt() {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    seconds(3);
    SimulatedSite.Backup old = sink.backUp();
    long backedUp = newestMark();
    awaitPayment(JOB);
    z1.workers().getFirst().pause();
    awaitPacket(
        network.record(it ->
            it.goes(SINK, "z1")
                && it.body() instanceof Reply reply
                && reply.hasAdvance()
                && reply.getMark().getPosition() > backedUp));
    world.time.runFor(50);

    assertHaltsThoughZ1LosesItsLeaderAndWorker(old);
  }

  @Test
  void andADeadWorkersLastOneIfTheSinkStoppedJustAfterGivingIt() {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    seconds(3);
    Network.Tap allButWrites =
        network.hold(it -> it.body() instanceof Request request && !request.hasWrite());
    SimulatedSite.Backup old = sink.backUp();
    long backedUp = newestMark();
    var reported = new ArrayList<Mark>();
    worker(z1)
        .setMistake(report -> {
          reported.addAll(report.getInventory().getMarksList());
          return report;
        });
    until(() -> reported.stream().anyMatch(mark -> mark.getPosition() > backedUp));
    z1.workers().getFirst().pause();
    seconds(10);
    allButWrites.remove();

    assertHaltsThoughZ1LosesItsLeaderAndWorker(old);
  }

  @Test
  void andKeepsItThoughASinkThatGivesNoMarkYetHasSeenIt() {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    Network.Tap allButWrites =
        network.hold(it ->
            it.body() instanceof Request request
                && it.to().equals(SINK)
                && !request.hasWrite()
                && !request.hasGetSink());
    seconds(2);
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    seconds(2);
    z1.workers().getFirst().kill();
    SimulatedSite.Backup whole = sink.backUp();
    sink.restore(whole);
    allButWrites.remove();
    awaitPacket(
        network.record(it ->
            it.goes(SINK, "z1")
                && it.body() instanceof Reply reply
                && reply.hasAdvance()
                && !reply.hasMark()));
    world.time.runFor(100);

    sink.restore(old);
    z1.addWorker();

    assertPaysNothingFor(30);
    assertThat(info().getHalted()).contains("z1");
    sink.restore(whole);
  }

  @Test
  void andStoresOneThatItGetsWhileTheSinkStillAwaitsIt() {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    SimulatedWorker payer = z1.workers().getFirst();
    z1.addWorker();
    seconds(3);
    z1.depose().loop().kill();
    // The zone will wait for this one, and the sink for the zone.
    z1.workers().getLast().kill();
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    seconds(1);
    payer.pause();
    sink.restore(sink.backUp());
    z1.elect();
    awaitPacket(
        network.record(
            it -> it.goes(SINK, "z1") && it.body() instanceof Reply reply && reply.hasAdvance()));
    payer.resume();
    seconds(2);
    assertThat(info().getAwaiting()).contains("z1");

    assertHaltsThoughZ1LosesItsLeaderAndWorker(old);
  }

  @Test
  void andOneThatIsLowerThanAnotherWorkersMadeUpMark() {
    z1.addWorker();
    SimulatedWorker liar = worker(z1);
    Mark madeUp = Mark.newBuilder().setPosition(1L << 40).build();
    seconds(1);
    Network.Tap allButWrites = letOnlyWorkersReachTheSink();
    liar.hear(madeUp);
    seconds(1);
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    seconds(2);
    liar.kill();
    allButWrites.remove();

    assertHaltsThoughZ1LosesItsLeaderAndWorker(old);
  }

  @Test
  void andOneWithEachStateThatItStores() {
    Network.Tap allButWrites = letOnlyWorkersReachTheSink();
    SimulatedSite.Backup old = sink.backUp();
    long paid = world.books.steps(JOB);
    var reports = new ArrayList<JobReport>();
    // It dies before an inventory has brought its marks.
    worker(z1)
        .setMistake(report -> {
          reports.addAll(report.getJobsList());
          return report.hasInventory()
              ? report.toBuilder()
                  .setInventory(report.getInventory().toBuilder().clearMarks())
                  .build()
              : report;
        });
    within(600_000, () -> reports.stream().anyMatch(it -> it.hasState() && it.getStep() > paid));
    world.time.runFor(100);
    allButWrites.remove();

    assertHaltsThoughZ1LosesItsLeaderAndWorker(old);
  }

  @Test
  void aWorkersReportFromBeforeTheRestoreIsNotItsAnswer() {
    for (int delayMs = 500; delayMs <= 8000; delayMs += 500) {
      worker(z1).setDelay(delayMs);
      seconds(1);
    }
    Network.Tap allButWrites = letOnlyWorkersReachTheSink();
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    seconds(1);
    network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    world.time.runFor(200);
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old, /* isTrueData= */ false);
    allButWrites.remove();

    until(sink::hasHalted);
    sink.restore(whole, /* isTrueData= */ true);
  }

  private Network.Tap letOnlyWorkersReachTheSink() {
    Network.Tap tap =
        network.hold(it -> it.body() instanceof Request request && !request.hasWrite());
    seconds(1);
    return tap;
  }

  /** The limit of a sink with no off-site log: there is nothing left to ask. */
  @Test
  void aPaymentLeavesNoTraceIfItsWorkerAndEveryZoneDieBeforeTheirNextProbe() {
    List<SimulatedZone> zones = List.of(z1, z2, z3);
    Network.Tap writes =
        network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    seconds(2);
    SimulatedSite.Backup old = sink.backUp();
    var rowsBefore = zones.stream().map(zone -> zone.backUp().rows()).toList();
    Network.Tap probes =
        network.hold(it -> it.body() instanceof Request request && request.hasAdvance());
    writes.remove();
    awaitPayment(JOB);
    z1.workers().getFirst().kill();
    zones.forEach(zone -> zone.depose().loop().kill());
    SimulatedSite.Backup whole = sink.backUp();

    assertThat(zones.stream().map(zone -> zone.backUp().rows())).isEqualTo(rowsBefore);
    sink.restore(old);
    probes.remove();
    zones.forEach(SimulatedZone::elect);
    seconds(30);
    assertThat(info().getHalted() + info().getAwaiting()).as("it serves").isEmpty();

    sink.restore(whole);
    z1.addWorker();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400, 500})
  void aZoneThatOutlivesAPaymentByOneSecondKnowsOfItWhateverBecameOfTheWorker(int phaseMs) {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    Network.Tap writes =
        network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    world.time.runFor(2000 + phaseMs);
    SimulatedSite.Backup old = sink.backUp();
    writes.remove();
    awaitPayment(JOB);
    z1.workers().getFirst().pause();
    seconds(1);

    assertHaltsThoughZ1LosesItsLeaderAndWorker(old);
  }

  @Test
  void aWorkerThatOutlivesItsZoneHaltsItThoughItHasNoStepToPay() {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    z1.depose().loop().kill();
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    Network.Tap writes =
        network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    seconds(1);
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);
    z1.elect();

    until(() -> !info().getHalted().isEmpty());
    assertThat(info().getHalted()).contains("a worker or relay of z1");
    sink.restore(whole);
    writes.remove();
  }

  private long newestMark() {
    return requireNonNull(sink.store().get(Key.of('e'), HistoryRow.parser())).getPosition();
  }

  private void assertHaltsThoughZ1LosesItsLeaderAndWorker(SimulatedSite.Backup old) {
    z1.depose().loop().kill();
    z1.workers().getFirst().kill();
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);
    z1.elect();
    z1.addWorker();

    assertPaysNothingFor(30);
    assertThat(info().getHalted()).contains("z1");
    sink.restore(whole);
  }

  /** A replica with such an entry in its log would take its own data for a restored one. */
  @Test
  void aDeposedLeaderThatIsShownItsSuccessorsMarkLogsNoHalt() {
    SinkTerm deposed = sink.depose();
    sink.elect();
    Network.Tap doubts =
        network.record(it ->
            it.body() instanceof Reply reply
                && reply.getRefusal().getMessage().contains("is looking for"));
    awaitPacket(doubts);
    seconds(1);

    assertThat(deposed.depose().stream().flatMap(it -> new Committed(it).commands().stream()))
        .noneMatch(Command::hasJudgeMark);
  }

  @Test
  void aPausedWorkerCannotPayInAnEpochThatEndedThroughARelay() {
    SimulatedWorker zombie = z1.workers().getFirst();
    network.cut("z1", SINK);
    zombie.cutOff();
    zombie.pause();
    seconds(3);
    SimulatedSite.Backup old = sink.backUp();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    z2.workers().getFirst().kill();
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    seconds(3);
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);
    network.heal("z1", SINK);
    seconds(15);
    zombie.resume();
    zombie.cutOff();

    assertPaysNothingFor(10);
    assertThat(info().getHalted()).contains("z1");
    sink.restore(whole);
    z2.addWorker();
  }

  @Test
  void aJobThatLeavesAZoneWhichOnlyRelaysIsNotPaidAgain() {
    SimulatedSite.Backup old = backUpAndPayWithOnlyZ1Hearing();
    z1.workers().getFirst().kill();
    network.cut("z1", SINK);
    seconds(1);
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);
    List.of(z2, z3).forEach(zone -> network.heal(zone.name, SINK));
    var _ = z1.operator.move(JOB, "z2");

    assertPaysNothingFor(30);
    assertThat(info().getHalted()).contains("z1");
    sink.restore(whole);
    z1.addWorker();
  }

  @Test
  void norIsOneThatLeftAZoneWhichThenFellSilent() {
    SimulatedSite.Backup old = backUpAndPayWithOnlyZ1Hearing();
    z1.workers().getFirst().kill();
    network.cut("z1", SINK);
    var _ = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    List.of(z2, z3).forEach(zone -> network.cut("z1", zone.name));
    seconds(1);
    SimulatedSite.Backup whole = sink.backUp();

    List.of(z2, z3).forEach(zone -> network.heal(zone.name, SINK));
    sink.restore(old);

    assertPaysNothingFor(30);
    assertThat(info().getAwaiting()).endsWith("from z1");
    network.heal();
    until(() -> !info().getHalted().isEmpty());
    sink.restore(whole);
    z1.addWorker();
  }

  @Test
  void afterAColdStartAZoneThatOnlyRelaysCanBeEmptiedOnceItIsExcused() {
    network.cut("z1", SINK);
    sink.restore(sink.backUp());
    assertPaysNothingFor(30);
    assertThat(info().getAwaitedZonesList()).containsExactly("z1");

    sink.excuse("z1").await();

    moveAndWait(z1, z2);
    assertPaysIn(z2);
  }

  @Test
  void aWriteOffDoesNotEndTheWaitButAnExcuseLetsInTheJobsThatHadLeft() {
    List.of(z1, z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    var _ = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z1.workers().getFirst().kill();
    requireNonNull(z1.leader()).loop().pause();
    sink.restore(sink.backUp());
    network.heal();
    seconds(100);

    var dryRun = WriteOffRequest.newBuilder().setZone("z1").setDryRun(true);
    assertThat(ask(Request.newBuilder().setWriteOff(dryRun)).getRefusal().getMessage())
        .contains("from z1", "federation excuse");
    assertPaysNothingFor(30);

    sink.excuse("z1").await();
    assertPaysIn(z2);
    requireNonNull(z1.leader()).loop().resume();
    z1.addWorker();
  }

  @Test
  void aRestoredSinkThatOneZoneReachesFirstDoesNotSpoilTheTrueData() {
    String other = createJobs(z2, "eu", 1, 100).getFirst();
    List.of(SINK, "z1", "z3").forEach(site -> network.cut("z2", site));
    z2.workers().getFirst().kill();
    z2.addWorker();
    network.cut("z3", SINK);
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    z1.workers().getFirst().pause();
    seconds(2);
    SimulatedSite.Backup whole = sink.backUp();

    network.cut("z1", SINK);
    network.cut("z1", "z3");
    sink.restore(old);
    network.heal("z2", SINK);
    seconds(8);
    network.heal();
    until(() -> !info().getHalted().isEmpty());

    sink.restore(whole);
    z1.workers().getFirst().resume();
    awaitPayment(other);
    assertPaysIn(z1);
  }

  @Test
  void itConfirmsNothingToAZoneThatItAwaits() {
    Network.Tap testimony =
        network.hold(
            it -> it.body() instanceof Request request && request.getAdvance().getTestimony() != 0);
    sink.restore(sink.backUp());

    Call retirement = z1.operator.retire(JOB);
    Call creation = z1.operator.create("new", "eu");
    seconds(5);
    assertThat(retirement.isAnswered() || creation.isAnswered()).isFalse();

    testimony.remove();
    retirement.await();
    creation.await();
  }

  @Test
  void recordsThatAZoneCouldNotSignDoNotKeepItFromAnswering() {
    String ending = createJobs(z1, "eu", 1, 1000).getFirst();
    z1.setCanSign(false);
    var _ = z1.operator.create("new", "eu");
    seconds(1);
    z1.replaceLeader();
    var _ = z1.operator.retire(ending);
    seconds(10);

    sink.restore(sink.backUp());

    assertPaysIn(z1);
    z1.setCanSign(true);
  }

  @Test
  void afterAColdStartADeadZoneHoldsUpEveryJobUntilItIsBack() {
    String other = createJobs(z2, "eu", 1, 100).getFirst();
    requireNonNull(z3.leader()).loop().pause();

    sink.restore(sink.backUp());
    long steps = world.books.steps(other);
    Call create = z1.operator.create("new", "eu");
    Call move = z1.operator.move(JOB, "z2");
    assertPaysNothingFor(20);
    sink.replaceLeader();
    assertPaysNothingFor(20);
    assertThat(world.books.steps(other)).isEqualTo(steps);
    assertThat(create.isAnswered() || move.isAnswered()).isFalse();
    assertThat(info().getAwaitedZonesList()).containsExactly("z3");

    requireNonNull(z3.leader()).loop().resume();
    assertThat(create.await().getCreateJob().getCreated()).isTrue();
    assertPaysIn(z2);
    assertThat(info().getAwaiting()).isEmpty();
  }

  @Test
  void noZoneCreatesAJobThatAnAwaitedOneMayHaveCreatedSinceTheBackup() {
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    List.of(z2, z3).forEach(zone -> network.cut(zone.name, "z1"));
    seconds(2);
    SimulatedSite.Backup old = sink.backUp();
    String lost = createJobs(z1, "eu", 1, 1000).getFirst();
    z1.workers().getFirst().kill();
    requireNonNull(z1.leader()).loop().pause();
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);
    network.heal();
    Call again = z2.operator.create(lost, "eu");
    seconds(30);

    assertThat(z2.view().holds(lost)).isFalse();
    sink.restore(whole);
    requireNonNull(z1.leader()).loop().resume();
    assertThat(again.await().getCreateJob().getZone()).isEqualTo("z1");
  }

  @Test
  void aDeposedLeaderCannotAnswerForItsZone() {
    z1.workers().getFirst().kill();
    until(() -> !z1.view().hasWorkers());
    ZoneTerm deposed = z1.depose();
    deposed.loop().pause();
    z1.elect();
    requireNonNull(z1.leader()).loop().pause();

    sink.restore(sink.backUp());
    deposed.loop().resume();
    seconds(10);

    assertThat(info().getAwaitedZonesList()).containsExactly("z1");
  }

  @Test
  void aBackupWithNoNoteOfItsProcessesWaitsThoughAReplicaIsDown() {
    SimulatedSite.Backup old = backUpAndPayWithOnlyZ1Hearing();
    old.rows().remove(Key.of('w'));
    z1.workers().getFirst().kill();
    network.cut("z1", SINK);
    var _ = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    List.of(z2, z3).forEach(zone -> network.cut("z1", zone.name));
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);
    requireNonNull(sink.leader()).stopFollower();
    List.of(z2, z3).forEach(zone -> network.heal(zone.name, SINK));

    assertPaysNothingFor(30);
    assertThat(info().getAwaitedZonesList()).containsExactly("z1");
    sink.restore(whole);
  }

  @Test
  void withAnOffsiteLogAThirdZoneThatIsDownStallsNoMove() {
    var _ = sink.setUpOffsiteLog();
    sink.replaceLeader();
    moveAndWait(z1, z3);
    assertPaysIn(z3);
    Network.Tap advances =
        network.hold(packet -> packet.isAdvance() && !packet.from().equals("z3"));
    moveAndWait(z3, z1);
    z3.workers().getFirst().pause();
    requireNonNull(z3.leader()).loop().pause();

    sink.restore(sink.backUp());
    advances.remove();
    assertPaysNothingFor(9);
    assertThat(info().getAwaitedZonesList()).containsExactly("z3");

    Call onward = z1.operator.move(JOB, "z2");
    within(5000, onward::isAnswered);
    assertPaysIn(z2);
    assertThat(z2.operator.create("new", "eu").await().getCreateJob().getCreated()).isTrue();
    z3.workers().getFirst().resume();
  }

  @Test
  void anElectionWaitsForNoZone() {
    List.of(z1, z2, z3).forEach(zone -> requireNonNull(zone.leader()).loop().pause());
    sink.replaceLeader();
    assertPaysIn(z1);
  }

  @Test
  void aRestoredSinkThatDecidedNothingGivesNoMarkThatHaltsTheTrueData() {
    z1.workers().getFirst().pause();
    seconds(1);
    SimulatedSite.Backup old = sink.backUp();
    sink.replaceLeader();
    seconds(1);
    SimulatedSite.Backup whole = sink.backUp();
    sink.restore(old);
    while (sink.backUp().log().size() <= whole.log().size()) {
      sink.replaceLeader();
      seconds(1);
    }
    assertThat(info().getHalted()).isEmpty();

    sink.restore(whole);

    z1.workers().getFirst().resume();
    assertPaysIn(z1);
  }

  @Test
  void aZoneSaysHowLongAHaltedSinkHasNotTakenItsRecords() {
    SimulatedSite.Backup old = sink.backUp();
    seconds(3);
    List.of(z1, z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    seconds(1);
    SimulatedSite.Backup whole = sink.backUp();
    sink.restore(old);
    network.heal();
    until(() -> !info().getHalted().isEmpty());

    var retirement = z1.operator.retire(JOB);
    seconds(10);
    assertThat(z1.operator.getZone().await().getGetZone().getUnconfirmedMs())
        .isBetween(9000L, 11_000L);

    sink.restore(whole);
    retirement.await();
    seconds(1);
    assertThat(z1.operator.getZone().await().getGetZone().getUnconfirmedMs()).isZero();
  }

  @Test
  void soDoesAWorkerThatNoZoneBacksUp() {
    SimulatedSite.Backup old = sink.backUp();
    seconds(3);
    List.of(z1, z2, z3).forEach(zone -> requireNonNull(zone.leader()).loop().pause());
    seconds(1);
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);

    assertPaysNothingFor(5);
    assertThat(info().getHalted()).contains("z1/worker/");
    sink.restore(whole);
  }

  @Test
  void aLostSealIsNoticedEvenOnceTheSinkHasMadeMoreEntriesThanItLost() {
    z1.workers().getFirst().pause();
    z2.workers().getFirst().pause();
    seconds(1);
    SimulatedSite.Backup old = sink.backUp();
    moveAndWait(z1, z2);
    List.of(z1, z2, z3).forEach(zone -> network.cut(zone.name, SINK));
    seconds(1);
    SimulatedSite.Backup whole = sink.backUp();

    sink.restore(old);
    while (sink.backUp().log().size() <= whole.log().size()) {
      seconds(1);
      sink.replaceLeader();
    }
    assertThat(info().getHalted()).isEmpty();
    network.heal();

    assertPaysNothingFor(5);
    assertThat(info().getHalted()).contains("/peer/");
    sink.restore(whole);
  }

  @Test
  void aRestoreThatLosesNothingGoesOn() {
    seconds(2);

    sink.restore(sink.backUp());

    moveAndWait(z1, z2);
    assertPaysIn(z2);
  }

  @Test
  void aMadeUpMarkShutsOutOnlyItsCaller() {
    Mark real = probe(Mark.getDefaultInstance()).getMark();

    for (Mark.Builder forged :
        List.of(
            real.toBuilder().setPosition(real.getPosition() + 1000),
            real.toBuilder().setPosition(-1),
            real.toBuilder().setHash(ByteString.copyFromUtf8("other")))) {
      assertThat(probe(forged.build()).getRefusal().getMessage()).contains("never gave");
    }

    assertThat(info().getStrangersList()).containsExactly("z3/peer/liar");
    assertThat(info().getHalted()).isEmpty();
    assertPaysIn(z1);
  }

  @Test
  void aWorkerWithAMarkThatTheSinkNeverGaveLosesItsJobsToAnother() {
    SimulatedWorker stranger = z1.workers().getFirst();
    z1.addWorker();

    stranger.hear(Mark.newBuilder().setPosition(1L << 40).build());

    within(15_000, () -> stranger.epochOf(JOB) == 0);
    assertPaysIn(z1);
    stranger.kill();
  }

  private SimulatedSite.Backup backUpAndPayWithOnlyZ1Hearing() {
    network.cut("z2", SINK);
    network.cut("z3", SINK);
    SimulatedSite.Backup old = sink.backUp();
    awaitPayment(JOB);
    z1.workers().getFirst().pause();
    seconds(2);
    return old;
  }

  private Reply probe(Mark mark) {
    var advance = AdvanceRequest.newBuilder().setZone("z3").setRoster(z3.foundingRoster);
    return call(
        new Caller("z3", Caller.Role.PEER, "liar"),
        Request.newBuilder().setMark(mark).setAdvance(advance));
  }

  private Reply ask(Request.Builder request) {
    return call(new Caller(SINK, Caller.Role.OPERATOR, "admin"), request);
  }

  private SinkInfo info() {
    return ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())).getGetSink();
  }

  private Reply call(Caller caller, Request.Builder request) {
    return new Call(world, sink, caller, request.build()).await();
  }
}

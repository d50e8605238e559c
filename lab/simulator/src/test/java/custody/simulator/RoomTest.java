package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.Footprint;
import custody.api.MoveReply;
import custody.api.Policy;
import custody.api.PreviewDrainRequest;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.WorkerReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No job is sent where it could not pay, whatever has grown, been elected or restarted. */
final class RoomTest extends Script {
  private static final long SMALL = Footprint.of(PayingJob.SMALL);
  private static final long TWENTY_JOBS = 20 * SMALL + SMALL / 2;
  private static final long GROWN = Footprint.of(1 << 20);

  @Test
  void aDrainAndItsDryRunGoByWhatStatesHaveGrownTo() {
    replaceWorker(z2, 10 * GROWN + GROWN / 2);
    createGrowing(20);
    assertThat(dryRun(plan().addTo("z2")).getDestinationsMap().get("z2")).isBetween(9L, 10L);
    assertDrainSendsOnlyWhatFits();
  }

  @Test
  void soDoesANewLeaderWhoseWorkerIsLate() {
    replaceWorker(z2, 10 * GROWN + GROWN / 2);
    createGrowing(20);
    worker(z1).setDelay(500);
    z1.replaceLeader();
    assertDrainSendsOnlyWhatFits();
  }

  @Test
  void soDoesANewLeaderWhoseWorkerDiedWithTheLast() {
    replaceWorker(z2, 10 * GROWN + GROWN / 2);
    createGrowing(20);
    worker(z1).kill();
    z1.replaceLeader();
    seconds(6);
    z1.operator.drain(plan().addTo("z2")).await();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).hasSizeBetween(11, 12);
    z1.addWorker();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSealedJobKeepsItsRoomAndPaysOnceItIsReturned(boolean newLeader) {
    replaceWorker(z1, TWENTY_JOBS);
    List<String> own = createJobs(z1, "eu", 16, 1000);
    createJobs(z3, "eu", 16, 1000);
    network.cut("z1", "z2");
    List<Call> moves = own.stream().map(job -> z1.operator.move(job, "z2")).toList();
    until(() -> z1.view().countUnsettledTo("z2") == own.size());
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    if (newLeader) {
      z1.replaceLeader();
    }
    seconds(5);
    z3.operator.drain(plan().addTo("z1")).await();
    awaitEnd(z3, "all");

    network.heal();

    assertThat(moves).allMatch(move -> move.outcome() == MoveReply.Outcome.RETURNED);
    own.forEach(this::awaitPayment);
  }

  @Test
  void norDoesAJobThatIsCreatedMeanwhileTakeIt() {
    replaceWorker(z1, TWENTY_JOBS);
    List<String> own = createJobs(z1, "eu", 16, 1000);
    network.cut("z1", "z2");
    own.forEach(job -> z1.operator.move(job, "z2"));
    until(() -> z1.view().countUnsettledTo("z2") == own.size());
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    IntStream.range(0, 10).forEach(i -> z1.operator.create("new-" + i, "eu").await());
    awaitPayment("new-2");
    seconds(2);

    network.heal();

    own.forEach(this::awaitPayment);
    z1.addWorker();
  }

  @Test
  void itsRoomIsFreeOnceItIsAdmitted() {
    replaceWorker(z1, TWENTY_JOBS);
    createJobs(z1, "eu", 16, 1000);
    createJobs(z3, "eu", 16, 1000);
    z1.operator.drain(plan().addTo("z2")).await();
    awaitEnd(z1, "all");
    z1.operator.reopen().await();
    seconds(3);

    z3.operator.drain(plan().addTo("z1")).await();

    assertThat(awaitEnd(z3, "all").getLeftJobsList()).isEmpty();
  }

  @Test
  void aDryRunGivesEachKindItsOwnWorkersRoom() {
    replaceWorker(z2, TWENTY_JOBS);
    z2.addWorker(TWENTY_JOBS);
    worker(z2).setMistake(WorkerRanksTest::ofAnotherKind);
    createJobs(z1, "eu", 11, 600_000);
    List<String> others = IntStream.range(0, 12).mapToObj(i -> "other-" + i).toList();
    for (String job : others) {
      ByteString state = PayingJob.firstState(job, 1000, PayingJob.FOR_EVER, PayingJob.SMALL);
      world.books.expectCreate(state);
      var create = CreateJobRequest.newBuilder().setJob(job).setKind("other").setState(state);
      z1.operator.call(Request.newBuilder().setCreateJob(create.setRequestId(job))).await();
    }
    seconds(5);

    assertThat(dryRun(plan().addTo("z2")).getDestinationsMap()).containsEntry("z2", 24L);
    others.forEach(job -> z1.operator.retire(job).await());
  }

  @Test
  void aSizeLeavesTheLogWithItsJob() {
    createGrowing(2);
    until(() -> z1.view().jobsWithSizes().equals(List.of("grown-0", "grown-1")));
    z1.operator.retire("grown-0").await();
    z1.operator.move("grown-1", "z2").await();
    z1.replaceLeader();
    until(() -> z1.view().jobsWithSizes().isEmpty());
  }

  private void assertDrainSendsOnlyWhatFits() {
    // The states come back too late for the Seals, which take the small ones that are stored.
    worker(z1).setDelay(500);
    z1.operator.drain(plan().addTo("z2")).await();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).hasSizeBetween(11, 12);
    worker(z1).resume();
  }

  @Test
  void aWorkerThatJoinsGetsOnlyItsShareOfGrownJobs() {
    replaceWorker(z1, 40 * GROWN);
    createGrowing(20);
    z1.addWorker(10 * GROWN);
    seconds(40);
    assertThat(count(RecordType.REASSIGN)).isBetween(3L, 7L);
  }

  @Test
  void aNewLeaderSendsNothingToAZoneThatHasYetToSayWhatItRuns() {
    worker(z3).leave();
    createJobs(z1, "eu", 100, 600_000);
    z1.operator.drain(plan().setPerMinute(600)).await();
    seconds(1);
    network.delay(packet -> packet.goes("z3", "z1"), 1500);
    z1.replaceLeader();
    requireNonNull(z1.find()).reconnect();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
    assertThat(z3.view().countHeld()).isZero();
    z3.addWorker();
  }

  @Test
  void aFullZonesNewLeaderOffersNoRoomThatItHasNotHeardOf() {
    fillZ2WhileZ1HasJobsForIt();
    worker(z2).pause();
    z2.replaceLeader();
    seconds(3);
    worker(z2).resume();
    seconds(5);
    assertThat(count(RecordType.SEAL)).isZero();
    z2.addWorker();
  }

  @Test
  void aMoveThatMeetsANewLeaderWaitsUntilItHasHeardItsWorker() {
    worker(z2).pause();
    z2.replaceLeader();
    Call move = z1.operator.move(JOB, "z2");
    seconds(2);
    assertThat(holds(z2)).isFalse();
    worker(z2).resume();
    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  @Test
  void aSealedJobGoesBackInTimeIfItsReceiverTakesLongToLearnItsRoom() {
    replaceWorker(z2, TWENTY_JOBS);
    network.cut("z1", "z2");
    Call move = z1.operator.move(JOB, "z2");
    until(() -> z1.view().countUnsettledTo("z2") == 1);
    // As with a million jobs, its list is not over for a minute.
    worker(z2)
        .setMistake(report ->
            report.hasInventory()
                ? report.toBuilder()
                    .setInventory(report.getInventory().toBuilder().clearComplete())
                    .build()
                : report);
    z2.replaceLeader();
    network.heal();

    within(15_000, () -> z1.view().countUnsettledTo("z2") == 0);

    assertThat(move.await().getMove().getDetail()).contains("has yet to hear how much room");
    assertPaysIn(z1);
    worker(z2).setMistake(report -> report);
  }

  @Test
  void aRestartedWorkersRoomIsForTheJobsThatItHad() {
    List<String> own = fillZ2WhileZ1HasJobsForIt();
    worker(z2).kill();
    z2.addWorker(TWENTY_JOBS);
    seconds(20);
    assertThat(count(RecordType.SEAL)).isZero();
    assertThat(own).allMatch(job -> worker(z2).epochOf(job) > 0);
    z2.addWorker();
  }

  @Test
  void aMoveGoesOnWaitingForAWorkerWhileTheSendersOwnRestarts() {
    List.of(z2, z3).forEach(zone -> worker(zone).leave());
    seconds(2);
    z1.operator.move(JOB, "z2");
    seconds(2);
    worker(z1).leave();
    seconds(3);
    z1.replaceLeader();
    seconds(3);
    z1.addWorker();
    assertPaysIn(z1);
    assertThat(count(RecordType.SEAL)).isZero();
    z2.addWorker();
  }

  @Test
  void aDryRunSpreadsJobsAsTheDrainDoes() {
    replaceWorker(z2, 1000 * SMALL);
    replaceWorker(z3, 7000 * SMALL);
    createJobs(z1, "eu", 399, 600_000);
    assertThat(dryRun(plan()).getDestinationsMap().get("z2")).isBetween(45L, 55L);
    z1.operator.drain(plan()).await();
    awaitEnd(z1, "all");
    assertThat(z2.view().countHeld()).isBetween(35, 65);
  }

  @Test
  void aDeadWorkersStatesAreReadOnlyAsFastAsItsHeirsTakeThem() {
    SimulatedWorker first = worker(z1);
    List<String> jobs = IntStream.range(0, 48).mapToObj(i -> "big-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu", 600_000, 0, 4 << 20).await());
    IntStream.range(0, 8).forEach(_ -> z1.addWorker());
    seconds(1);
    first.kill();
    // They go on saying that they have obeyed nothing.
    z1.workers().forEach(heir -> heir.setMistake(RoomTest::obeyingNothing));
    seconds(8);
    assertThat(z1.workers().stream().mapToInt(SimulatedWorker::jobCount).sum()).isBetween(16, 26);
    z1.workers().forEach(heir -> heir.setMistake(report -> report));
    until(() -> z1.workers().stream().mapToInt(SimulatedWorker::jobCount).sum() == 49);
  }

  @Test
  void startsThatWaitForWorkersThatHaveFrozenStillCount() {
    List<String> jobs = IntStream.range(0, 30).mapToObj(i -> "big-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu", 600_000, 0, 4 << 20).await());
    worker(z1).kill();
    for (int heirs = 0; heirs < 4; heirs++) {
      z1.addWorker();
      worker(z1).setMistake(RoomTest::obeyingNothing);
      seconds(6);
      worker(z1).pause();
    }
    assertThat(z1.workers().stream().mapToInt(SimulatedWorker::jobCount).sum()).isBetween(16, 30);
    z1.addWorker();
    within(60_000, () -> worker(z1).jobCount() == 31);
    z1.workers().forEach(heir -> heir.setMistake(report -> report));
  }

  private static WorkerReport obeyingNothing(WorkerReport report) {
    WorkerReport.Builder changed = report.toBuilder();
    if (report.hasInventory()) {
      changed.getInventoryBuilder().setSequence(0);
    }
    return changed.build();
  }

  private List<String> fillZ2WhileZ1HasJobsForIt() {
    replaceWorker(z2, TWENTY_JOBS);
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    List<String> own = createJobs(z2, "eu", 20, 600_000);
    createJobs(z1, "us", 20, 600_000);
    seconds(2);
    z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'eu'")).await();
    assertThat(awaitEnd(z1, "policy-1").getLeftJobsList()).hasSize(20);
    return own;
  }

  private void createGrowing(int count) {
    List<String> jobs = IntStream.range(0, count).mapToObj(i -> "grown-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu", 600_000, PayingJob.GROWING).await());
    jobs.forEach(job -> until(() -> world.books.steps(job) > 0));
    world.time.runFor(100);
  }

  private DrainPreview dryRun(DrainPlan.Builder plan) {
    var preview = PreviewDrainRequest.newBuilder().setPlan(plan);
    return z1.operator
        .call(Request.newBuilder().setPreviewDrain(preview))
        .await()
        .getPreviewDrain();
  }

  private static DrainPlan.Builder plan() {
    return DrainPlan.newBuilder().setId("all");
  }

  private void replaceWorker(SimulatedZone zone, long roomBytes) {
    worker(zone).leave();
    seconds(1);
    zone.addWorker(roomBytes);
    seconds(2);
  }
}

package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.Footprint;
import custody.api.GetZoneRequest;
import custody.api.Inventory;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.MoveReply;
import custody.api.PreviewDrainRequest;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.RetryJobRequest;
import custody.api.StartDrainRequest;
import custody.api.WorkerInfo;
import custody.api.WorkerReport;
import custody.api.ZoneInfo;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which worker, and which zone, gets a job; and when it changes hands. */
final class WorkerPoolTest extends Script {
  private static final long TEN_JOBS = 10 * Footprint.of(100);

  @Test
  void aWorkerThatLeavesHandsOverItsJobsAndTheirStatesAtOnce() {
    List<String> jobs = createJobs(z1, "eu", 30, 200);
    SimulatedWorker old = worker(z1);
    z1.addWorker();
    seconds(2);
    old.leave();
    within(300, () -> old.isKilled() && jobs.stream().allMatch(job -> worker(z1).epochOf(job) > 1));
    worker(z1).pause();
    assertThat(z1.operator.move(jobs.getFirst(), "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertThat(world.lineages.of(jobs.getFirst()))
        .filteredOn(record -> record.getType() == RecordType.SEAL)
        .allMatch(seal -> seal.getStep() >= 5);
  }

  @Test
  void theOnlyWorkerLeavesAtOnceAndItsSuccessorWaitsForNoTimeout() {
    SimulatedWorker old = worker(z1);
    old.leave();
    within(200, old::isKilled);
    z1.addWorker();
    within(500, () -> worker(z1).epochOf(JOB) == 2);
  }

  @Test
  void jobsEvenOutWhenAWorkerJoinsAndThenStay() {
    createJobs(z1, "eu", 120, 5000);
    z1.addWorker();
    z1.addWorker();
    seconds(20);
    assertThat(z1.workers()).allMatch(worker -> worker.jobCount() >= 30);
    long reassigned = countReassigns();
    assertThat(reassigned).isLessThan(90);
    seconds(60);
    assertThat(countReassigns()).isEqualTo(reassigned);
  }

  @Test
  void aWorkerOnWhichEveryStepFailsKeepsNoJobAndIsNamed() {
    List<String> jobs = createJobs(z1, "eu", 90, 2000);
    z1.addWorker();
    SimulatedWorker broken = worker(z1);
    broken.setJob(new BrokenJob());
    seconds(20);
    assertThat(countReassigns()).as("it was given jobs").isPositive();

    jobs.forEach(this::awaitPayment);
    createJobs(z1, "us", 10, 2000);
    assertThat(broken.jobCount()).isZero();
    assertThat(zoneInfo().getWorkersList())
        .filteredOn(worker -> worker.getAvoidedKindsCount() > 0)
        .extracting(WorkerInfo::getId)
        .containsExactly(broken.id);

    long reassigned = countReassigns();
    z1.replaceLeader();
    seconds(120);
    assertThat(countReassigns()).isEqualTo(reassigned);
    broken.kill();
  }

  @Test
  void aJobThatFailsEverywhereIsNotPassedAround() {
    worker(z1).kill();
    for (int i = 0; i < 3; i++) {
      z1.addWorker();
      worker(z1).setJob(new BrokenJob());
    }
    seconds(60);
    assertThat(info(z1, JOB).getStatus()).isEqualTo(JobInfo.Status.FAILED);
    assertThat(countReassigns()).as("once for each worker").isEqualTo(3);

    z1.addWorker();
    assertPaysIn(z1);
    z1.workers().stream().filter(it -> it.jobCount() == 0).toList().forEach(SimulatedWorker::kill);
  }

  @Test
  void aJobIsRetriedOnAnotherWorker() {
    SimulatedWorker first = worker(z1);
    z1.addWorker();
    first.setJob(new BrokenJob());
    seconds(20);
    assertThat(info(z1, JOB).getStatus()).isEqualTo(JobInfo.Status.FAILED);

    assertThat(retry(JOB)).isTrue();
    assertPaysIn(z1);
    first.kill();
  }

  /** As the kind's code is on a worker that lacks one of its libraries. */
  private static final class BrokenJob implements Job {
    @Override
    public String kind() {
      return PayingJob.KIND;
    }

    @Override
    public Step step(ByteString state, long number) {
      throw new NoClassDefFoundError("Rates");
    }
  }

  private ZoneInfo zoneInfo() {
    var request = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance());
    return z1.operator.call(request).await().getGetZone();
  }

  @Test
  void aLongListOfJobsReachesANewLeaderInPages() {
    int count = 2 * (256 << 10) / Limits.NAME_CHARS;
    createJobs(z1, "x".repeat(Limits.NAME_CHARS - 10), count, 600_000);
    var reports = new ArrayList<WorkerReport>();
    worker(z1)
        .setMistake(report -> {
          reports.add(report);
          return report;
        });
    z1.replaceLeader();
    seconds(5);

    assertThat(zoneInfo().getRunning()).isEqualTo(count + 1);
    assertThat(reports.stream().mapToInt(WorkerReport::getSerializedSize).max().orElseThrow())
        .isLessThan(257 << 10);
    assertThat(reports).filteredOn(it -> it.getInventory().getComplete()).hasSize(1);
  }

  @Test
  void aWorkerThatCannotPayLosesItsJobsButNotIfNoneCan() {
    SimulatedWorker first = worker(z1);
    z1.addWorker();
    seconds(2);
    network.cut("z1", SINK);
    seconds(30);
    network.heal();
    assertPaysIn(z1);
    assertThat(countReassigns()).isZero();

    first.cutFromSink();
    within(10_000, () -> worker(z1).epochOf(JOB) == 2);
    assertPaysIn(z1);
    List<String> later = createJobs(z1, "eu", 40, 5000);
    seconds(60);
    assertThat(later).allMatch(job -> first.epochOf(job) == 0);
  }

  @Test
  void workersThatReportSeldomDoNotTradeAJobForEver() {
    z1.addWorker();
    seconds(1);
    for (SimulatedWorker worker : z1.workers()) {
      worker.reportEvery(5000);
      seconds(2);
    }
    seconds(90);
    assertThat(countReassigns()).isBetween(1L, 3L);
  }

  @Test
  void aJobThatKillsItsWorkersIsFoundAndHeldUntilItIsRetried() {
    List<String> others = createJobs(z1, "eu", 600, 2000);
    int deaths = 0;
    for (int second = 0; second < 30; second++) {
      if (z1.workers().isEmpty()) {
        deaths++;
        z1.addWorker();
      }
      worker(z1).dieOf(JOB);
      seconds(1);
    }
    assertThat(deaths).isEqualTo(4);
    z1.elect();
    seconds(5);
    assertThat(info(z1, JOB).getStatus()).isEqualTo(JobInfo.Status.FAILED);
    assertThat(info(z1, JOB).getProblem()).contains("four workers died");
    assertThat(others).allMatch(job -> worker(z1).epochOf(job) > 0);

    worker(z1).dieOf("");
    assertThat(retry(JOB)).isTrue();
    assertPaysIn(z1);
    assertThat(retry(JOB)).isFalse();
  }

  @Test
  void workersThatDieTogetherGetNoJobBlamed() {
    for (int i = 0; i < 3; i++) {
      z1.addWorker();
    }
    seconds(2);
    for (SimulatedWorker worker : z1.workers()) {
      worker.kill();
      world.time.runFor(300);
    }
    seconds(10);
    z1.addWorker();
    assertPaysIn(z1);
  }

  @Test
  void oneDeathDuringItsLoneTrialDoesNotGetAJobBlamed() {
    for (int deaths = 0; deaths < 3; deaths++) {
      worker(z1).dieOf(JOB);
      for (int second = 0; second < 30 && !z1.workers().isEmpty(); second++) {
        seconds(1);
      }
      assertThat(z1.workers()).isEmpty();
      z1.addWorker();
    }
    seconds(10);
    assertPaysIn(z1);
  }

  @Test
  void aFailedJobIsRetriedOnTheSameWorker() {
    worker(z1).setJob(WorkersTest.job((_, _) -> null));
    until(() -> info(z1, JOB).getStatus() == JobInfo.Status.FAILED);
    worker(z1).setJob(new PayingJob());
    assertThat(retry(JOB)).isTrue();
    assertPaysIn(z1);
    assertThat(countReassigns()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void noJobIsStoppedForAZoneThatLacksItsKind(int otherKinds) {
    List<String> kinds = IntStream.range(0, otherKinds).mapToObj(i -> "other-" + i).toList();
    replaceWorker(z2, inventory -> inventory.clearKinds().addAllKinds(kinds));
    MoveReply reply = z1.operator.move(JOB, "z2").await().getMove();
    assertThat(reply.getDetail()).contains("no worker in z2 has the kind");
    List<String> jobs = createJobs(z1, "eu", 20, 5000);
    awaitEnd(z1, drain(z1));
    assertThat(jobs).allMatch(z3.view()::holds);
    assertThat(z2.view().countHeld()).isZero();
  }

  @Test
  void aZoneWithManyKindsTakesAJobOfTheLast() {
    List<String> kinds = IntStream.range(0, 300).mapToObj(i -> "other-" + i).toList();
    replaceWorker(z2, it -> it.clearKinds().addAllKinds(kinds).addKinds(PayingJob.KIND));

    moveAndWait(z1, z2);
  }

  @Test
  void aDrainNamesAJobWhoseKindNoZoneRuns() {
    List.of(z1, z2).forEach(zone -> replaceWorker(zone, it -> it.clearKinds().addKinds("other")));
    worker(z3).leave();
    seconds(3);

    assertThat(awaitEnd(z1, drain(z1)).getLeftJobsList())
        .singleElement()
        .satisfies(left -> assertThat(left.getReason()).contains("has the kind"));
    assertThat(holds(z1)).isTrue();
    z1.addWorker();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainWaitsForTheWorkerOfItsKindToReachTheSink(boolean anotherKindIsCutOffHere) {
    SimulatedWorker cutOff = worker(z2);
    addWorker(z2, it -> it.clearKinds().addKinds("other"));
    cutOff.cutFromSink();
    if (anotherKindIsCutOffHere) {
      addWorker(z1, it -> it.clearKinds().addKinds("other"));
      worker(z1).cutFromSink();
    }
    seconds(8);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(5);
    assertThat(count(RecordType.SEAL)).isZero();
    cutOff.resume();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
  }

  @Test
  void norForOneOfAnotherKind() {
    addWorker(z2, it -> it.clearKinds().addKinds("other"));
    worker(z2).cutFromSink();
    seconds(8);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    within(3000, () -> holds(z2));
  }

  @Test
  void aDrainSendsOnlyWhatFitsOnTheWorkersThatReachTheSink() {
    assertADrainSparesACutOffWorker();
  }

  @Test
  void evenIfTheCutOffOneHasAKindOfItsOwn() {
    replaceWorker(z2, it -> it.addKinds("other"));
    assertADrainSparesACutOffWorker();
  }

  @Test
  void orTooManyKindsToBeOfferedApart() {
    List<String> kinds = IntStream.range(0, 300).mapToObj(i -> "other-" + i).toList();
    replaceWorker(z2, it -> it.addAllKinds(kinds));
    assertADrainSparesACutOffWorker();
  }

  @Test
  void aCutOffWorkersRoomStillCountsForAKindThatNoOtherHas() {
    replaceWorker(z2, it -> it.addKinds("other"));
    SimulatedWorker cutOff = worker(z2);
    addWorker(z2, it -> it.clearKinds().addKinds("other").setRoomBytes(1));
    cutOff.cutFromSink();
    seconds(8);
    z1.operator.move(JOB, "z2");
    within(3000, () -> holds(z2));
    cutOff.resume();
  }

  private void assertADrainSparesACutOffWorker() {
    SimulatedWorker cutOff = worker(z2);
    addWorker(z2, inventory -> inventory.setRoomBytes(TEN_JOBS));
    cutOff.cutFromSink();
    createJobs(z1, "eu", 29, 5000);
    seconds(8);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(10);
    assertThat(cutOff.jobCount()).isZero();
    assertThat(z2.view().countHeld()).isBetween(8, 10);
    seconds(120);
    assertThat(awaitEnd(z1, "all").getLeftJobsList())
        .hasSize(30 - (int) z2.view().countHeld())
        .allMatch(job -> job.getReason().equals("z2 has not said that it has room"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMoveIsRefusedForRoomThatOnlyACutHides(boolean otherHasTheKind) {
    replaceWorker(z2, it -> it.addKinds("other"));
    SimulatedWorker cutOff = worker(z2);
    addWorker(
        z2,
        it -> {
          it.addKinds("other").setRoomBytes(1);
          if (!otherHasTheKind) {
            it.clearKinds().addKinds("other");
          }
        });
    cutOff.cutFromSink();
    seconds(8);
    Call move = z1.operator.move(JOB, "z2");
    seconds(3);
    cutOff.resume();
    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  @Test
  void aMoveWaitsUnsealedForAZoneWhoseWorkerIsAway() {
    worker(z2).leave();
    seconds(1);
    Call move = z1.operator.move(JOB, "z2");
    seconds(5);
    assertPaysIn(z1);
    z2.addWorker();
    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  @Test
  void aDrainSendsNoMoreThanFitsAndNamesTheRest() {
    replaceWorker(z2, inventory -> inventory.setRoomBytes(TEN_JOBS));
    replaceWorker(z3, inventory -> inventory.setRoomBytes(TEN_JOBS));
    createJobs(z1, "eu", 29, 5000);
    var left = awaitEnd(z1, drain(z1)).getLeftJobsList();
    assertThat(List.of(z2, z3)).allMatch(zone -> Math.abs(zone.view().countHeld() - 9) <= 1);
    assertThat(left).hasSize((int) z1.view().countHeld());
    assertThat(left).allMatch(job -> job.getReason().contains("no room"));
    assertThat(count(RecordType.ABORT)).isZero();
  }

  @Test
  void aDrainFillsZonesInProportionToTheirRoom() {
    replaceWorker(z2, inventory -> inventory.setRoomBytes(100 * TEN_JOBS));
    replaceWorker(z3, inventory -> inventory.setRoomBytes(300 * TEN_JOBS));
    createJobs(z1, "eu", 399, 600_000);
    assertThat(awaitEnd(z1, drain(z1)).getLeftJobsList()).isEmpty();
    assertThat(z2.view().countHeld()).isBetween(90, 110);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void roomForAnotherKindAttractsNoJobs(long otherRoomBytes) {
    addWorker(z2, it -> it.clearKinds().addKinds("other").setRoomBytes(otherRoomBytes));
    createJobs(z1, "eu", 199, 600_000);
    seconds(5);
    var dryRun = PreviewDrainRequest.newBuilder().setPlan(DrainPlan.newBuilder().setId("all"));
    DrainPreview preview =
        z1.operator.call(Request.newBuilder().setPreviewDrain(dryRun)).await().getPreviewDrain();
    assertThat(awaitEnd(z1, drain(z1)).getLeftJobsList()).isEmpty();
    assertThat(z2.view().countHeld()).isBetween(85, 115);
    assertThat((int) preview.getDestinationsOrThrow("z2")).isBetween(85, 115);
  }

  @Test
  void aDeadWorkersJobsWaitRatherThanOverfillAnother() {
    SimulatedWorker big = worker(z1);
    List<String> jobs = createJobs(z1, "eu", 29, 5000);
    addWorker(z1, inventory -> inventory.setRoomBytes(TEN_JOBS));
    big.kill();
    seconds(10);
    assertThat(worker(z1).jobCount()).isBetween(9, 11);
    assertThat(jobs).anyMatch(job -> info(z1, job).getProblem().contains("no worker has room"));
    z1.addWorker();
  }

  @Test
  void jobsAreNotSaidToLackRoomOnceThereIsSome() {
    SimulatedWorker big = worker(z1);
    createJobs(z1, "eu", 4000, 600_000);
    var roomBytes = new AtomicLong(TEN_JOBS);
    addWorker(z1, inventory -> inventory.setRoomBytes(roomBytes.get()));
    big.kill();
    seconds(10);
    assertThat(withoutWorker()).isGreaterThan(3900);

    roomBytes.set(1000 * TEN_JOBS);
    within(1200, () -> withoutWorker() == 0);
  }

  private long withoutWorker() {
    return z1.operator.getZone().await().getGetZone().getWithoutWorker();
  }

  private String drain(SimulatedZone zone) {
    var plan = DrainPlan.newBuilder().setId("all");
    var start = StartDrainRequest.newBuilder().setPlan(plan);
    zone.operator.call(Request.newBuilder().setStartDrain(start)).await();
    return plan.getId();
  }

  private void replaceWorker(SimulatedZone zone, Consumer<Inventory.Builder> change) {
    worker(zone).leave();
    seconds(1);
    addWorker(zone, change);
    seconds(2);
  }

  private static void addWorker(SimulatedZone zone, Consumer<Inventory.Builder> change) {
    zone.addWorker();
    worker(zone)
        .setMistake(report -> {
          WorkerReport.Builder changed = report.toBuilder();
          if (report.hasInventory()) {
            change.accept(changed.getInventoryBuilder());
          }
          return changed.build();
        });
  }

  private boolean retry(String job) {
    var request = Request.newBuilder().setRetryJob(RetryJobRequest.newBuilder().setJob(job));
    return z1.operator.call(request).await().getRetryJob().getRetried();
  }

  private long countReassigns() {
    return count(RecordType.REASSIGN);
  }

  private static JobInfo info(SimulatedZone zone, String job) {
    return zone.operator.getJob(job).await().getGetJob();
  }
}

package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.CloseRequest;
import custody.api.DrainPlan;
import custody.api.Footprint;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.RetryJobRequest;
import custody.api.WorkerReport;
import custody.api.ZoneInfo;
import custody.knownbug.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that stop paying are got going again, or else the zone says that they have stopped. */
final class StalledJobsTest extends Script {
  @Test
  void aClosedZoneGivesANewWorkerTheJobsThatOutgrewTheOld() {
    worker(z1).leave();
    z1.addWorker(5 * Footprint.of(1 << 20));
    seconds(2);
    List<String> jobs = IntStream.range(0, 8).mapToObj(i -> "grown-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu", 600_000, PayingJob.GROWING).await());
    z1.operator.call(Request.newBuilder().setClose(CloseRequest.getDefaultInstance())).await();
    seconds(2);
    assertThat(jobs).anyMatch(job -> world.books.steps(job) == 0);
    z1.addWorker();
    until(() -> jobs.stream().allMatch(job -> world.books.steps(job) > 0));
  }

  @Test
  void soDoesAnOpenOneToAWorkerThatIsNearlyAsFull() {
    long bigBytes = Footprint.of(1 << 20);
    worker(z1).leave();
    z1.addWorker(20 * bigBytes + bigBytes / 2);
    seconds(2);
    List<String> jobs = IntStream.range(0, 21).mapToObj(i -> "grown-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu", 600_000, PayingJob.GROWING).await());
    seconds(2);
    assertThat(jobs).anyMatch(job -> world.books.steps(job) == 0);
    z1.addWorker(20 * bigBytes);
    worker(z1)
        .setMistake(report -> {
          WorkerReport.Builder changed = report.toBuilder();
          if (report.hasInventory()) {
            long usedBytes = report.getInventory().getUsedBytes();
            changed.getInventoryBuilder().setUsedBytes(usedBytes + 17 * bigBytes);
          }
          return changed.build();
        });
    within(30_000, () -> jobs.stream().allMatch(job -> world.books.steps(job) > 0));
  }

  @Test
  void aJobThatTakesSecondsToKillItsWorkerIsFoundAtTheFourthDeath() {
    List<String> others = createJobs(z1, "eu", 20, 2000);
    int deaths = 0;
    for (int second = 0; second < 90; second++) {
      if (z1.workers().isEmpty()) {
        deaths++;
        z1.addWorker();
      }
      worker(z1).dieOf(JOB, 4000);
      seconds(1);
    }
    assertThat(deaths).isEqualTo(4);
    assertThat(z1.operator.getJob(JOB).await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.FAILED);
    assertThat(others).allMatch(job -> worker(z1).epochOf(job) > 0);
    z1.operator.retire(JOB).await();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSoundJobWhoseReplayIsSlowIsNotHeldInItsPlace(int killerIndex) {
    List<String> jobs = createJobs(z1, "eu", 2, 2000);
    String killer = jobs.get(killerIndex);
    String slow = jobs.get(1 - killerIndex);
    for (int second = 0; second < 120; second++) {
      if (z1.workers().isEmpty()) {
        z1.addWorker();
      }
      worker(z1).dieOf(killer, 4000);
      worker(z1).slowDown(slow, 9000);
      seconds(1);
    }
    assertThat(Stream.of(killer, slow))
        .map(job -> z1.operator.getJob(job).await().getGetJob().getStatus())
        .containsExactly(JobInfo.Status.FAILED, JobInfo.Status.RUNNING);
    jobs.forEach(job -> z1.operator.retire(job).await());
  }

  /** Each death comes while the jobs' replays, which take 10 s, are under way. */
  @ParameterizedTest
  @CsvSource({"2, 30", "3, 100"})
  void soundJobsWithSlowReplaysDoNotRestartOneByOne(int deaths, int limitSeconds) {
    List<String> jobs = createJobs(z1, "eu", 60, 2000);
    for (int death = 0; death < deaths; death++) {
      worker(z1).kill();
      z1.addWorker();
      worker(z1).slowDownAll(10_000);
      until(() -> worker(z1).jobCount() > 0);
      seconds(death + 1 < deaths ? 9 : 0);
    }

    within(limitSeconds * 1000 - 10_000, () -> worker(z1).jobCount() == jobs.size() + 1);
    worker(z1).slowDownAll(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 59})
  void aJobThatEndsItsWorkerIsFoundAmongManySlowOnes(int killerIndex) {
    List<String> jobs = createJobs(z1, "eu", 60, 2000);
    String killer = jobs.get(killerIndex);
    int deaths = 0;
    for (int second = 0; second < 300; second++) {
      if (z1.workers().isEmpty()) {
        deaths++;
        z1.addWorker();
        worker(z1).slowDownAll(10_000);
      }
      worker(z1).dieOf(killer, 5000);
      seconds(1);
    }

    assertThat(jobs)
        .filteredOn(job ->
            z1.operator.getJob(job).await().getGetJob().getStatus() != JobInfo.Status.RUNNING)
        .containsExactly(killer);
    assertThat(deaths).isBetween(4, 5);
    worker(z1).slowDownAll(0);
    jobs.forEach(job -> z1.operator.retire(job).await());
  }

  @Test
  void aDrainWaitsForAZoneWhoseWorkersCannotReachTheSink() {
    worker(z2).cutFromSink();
    seconds(8);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(5);
    assertThat(count(RecordType.SEAL)).isZero();
    assertThat(describe().getLinks(0).getUnfit()).contains("cannot reach the sink");
    worker(z2).resume();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
  }

  @Test
  void andForOneWhoseAdmitsAreQueuingForTheSink() {
    createJobs(z1, "eu", 8000, 3_600_000);
    Network.Tap queue = network.hold(packet -> packet.goes("z2", SINK) && packet.isAdvance());
    z1.operator
        .drain(DrainPlan.newBuilder().setId("all").addTo("z2").setPerMinute(120_000))
        .await();
    seconds(6);
    assertThat(z2.view().countHeld()).isBetween(1, 5000);
    queue.deliver();
    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
  }

  /** On a narrow link, such writes from a whole zone's jobs keep out the payments that are due. */
  @Test
  void drainedJobsThatAreNotDueSendTheSinkOnlyTheCanarysStep() {
    createJobs(z1, "us", 20, 3_600_000);
    Network.Tap writes =
        network.record(
            packet -> packet.goes("z2", SINK) && packet.body().toString().contains("state_hash"));

    z1.operator
        .drain(DrainPlan.newBuilder().setId("us").putLabels("region", "us").addTo("z2"))
        .await();
    seconds(20);

    assertThat(writes.packets().size()).as("writes of steps that are not due").isOne();
  }

  @Test
  void aWorkerThatReportsButObeysNothingShows() {
    worker(z1).ignoreOrders(true);
    z1.operator.create("late", "eu").await();
    seconds(6);
    worker(z1).redial();
    seconds(6);
    assertThat(describe().getWorkers(0).getUnobeyedMs()).isGreaterThan(11_000);
    worker(z1).ignoreOrders(false);
    worker(z1).redial();
    seconds(2);
    assertThat(describe().getWorkers(0).getUnobeyedMs()).isZero();
  }

  @Test
  void overAThousandKillersAreAllHeldThroughAnElection() {
    List<String> jobs = createJobs(z1, "eu", 1005, 5000);
    worker(z1).setJob(WorkersTest.job((_, _) -> null));
    worker(z1).setMistake(StalledJobsTest::fatally);
    seconds(7);
    worker(z1).kill();
    z1.replaceLeader();
    z1.addWorker();
    seconds(9);
    assertThat(worker(z1).jobCount()).isZero();
    assertThat(describe().getFailed()).isEqualTo(1006);
    Stream.concat(Stream.of(JOB), jobs.stream())
        .map(job -> Request.newBuilder().setRetryJob(RetryJobRequest.newBuilder().setJob(job)))
        .forEach(z1.operator::call);
    until(() -> worker(z1).jobCount() == 1006);
  }

  @Test
  void aNewLeaderStartsWhatALateWorkerNeverGot() {
    z1.addWorker();
    seconds(2);
    SimulatedWorker late = worker(z1);
    late.ignoreOrders(true);
    List<String> jobs = IntStream.range(0, 10).mapToObj(i -> "new-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu").await());
    late.pause();
    z1.replaceLeader();
    seconds(1);
    assertThat(jobs).anyMatch(job -> world.books.steps(job) == 0);
    late.ignoreOrders(false);
    late.resume();
    within(2000, () -> jobs.stream().allMatch(job -> world.books.steps(job) > 0));
  }

  @Test
  void aStartThatIsHeldUpDoesNotDelayItsFirstStep() {
    String job = createJobs(z1, "eu", 1, 5000).getFirst();
    long dueMs = world.time.nowMs() + 5000;
    worker(z2).pause();
    assertThat(z1.operator.move(job, "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    seconds(2);
    worker(z2).resume();
    awaitPayment(job);
    assertThat(world.time.nowMs() - dueMs).isLessThan(200);
  }

  @Test
  void aJobThatHasStoppedShowsWhateverItsWorkerSays() {
    createJobs(z1, "eu", 600, 600_000);
    worker(z1).setMistake(StalledJobsTest::admittingNothing);
    worker(z1).cutFromSink();
    seconds(16);
    assertThat(describe().getWorkers(0).getOverdueJob()).isEqualTo(JOB);
    assertThat(describe().getWorkers(0).getOverdueMs()).isBetween(10_000L, 16_000L);
    worker(z1).resume();
    within(6000, () -> describe().getWorkers(0).getOverdueMs() == 0);
  }

  @Test
  void soDoesOneThatNeverPaidBehindAPageOfJobsThatRunAsFastAsTheyCan() {
    worker(z1).setMistake(StalledJobsTest::admittingNothing);
    network.delay(packet -> packet.goes("z1", SINK), 400);
    createJobs(z1, "eu", 300, 1);
    seconds(15);
    assertThat(describe().getWorkers(0).getOverdueMs()).isZero();
    worker(z1).dieOf("stuck", Integer.MAX_VALUE);
    z1.operator.create("stuck", "eu").await();
    seconds(18);
    assertThat(describe().getWorkers(0).getOverdueJob()).isEqualTo("stuck");
    z1.operator.retire("stuck").await();
    IntStream.range(0, 300).forEach(i -> z1.operator.retire("z1-eu-" + i));
    seconds(3);
  }

  @Test
  @KnownBug(value = "stopped-job-unseen", failsWith = "the job that is named")
  void soDoesOneAmongThousandsThatAreNotDue() {
    worker(z1).setMistake(StalledJobsTest::admittingNothing);
    createJobs(z1, "eu", 10_000, 3_600_000);
    seconds(15);
    worker(z1).dieOf("stuck", Integer.MAX_VALUE);
    z1.operator.create("stuck", "eu").await();
    seconds(18);
    String named = describe().getWorkers(0).getOverdueJob();
    z1.operator.retire("stuck").await();

    assertThat(named).as("the job that is named").isEqualTo("stuck");
  }

  @Test
  void andOneBehindPagesOfJobsThatAreLateForWantOfRoom() {
    createJobs(z1, "eu", 700, 5000);
    worker(z1).kill();
    z1.addWorker(20 * Footprint.of(PayingJob.SMALL));
    SimulatedWorker small = z1.workers().getLast();
    small.setMistake(StalledJobsTest::admittingNothing);
    seconds(40);
    assertThat(describe().getWithoutWorker()).isGreaterThan(600);
    assertThat(describe().getWorkers(0).getOverdueMs()).isZero();

    small.cutFromSink();
    seconds(25);
    assertThat(describe().getWorkers(0).getOverdueMs()).isGreaterThan(10_000);
    small.resume();
    z1.addWorker();
  }

  @Test
  void aBacklogThatAWorkerInheritsShowsUntilItIsPaid() {
    String job = createJobs(z1, "eu", 1, 500).getFirst();
    worker(z1).kill();
    seconds(60);
    network.delay(packet -> packet.goes("z1", SINK), 200);
    z1.addWorker();
    seconds(8);
    assertThat(describe().getWorkers(0).getOverdueJob()).isEqualTo(job);
    assertThat(describe().getWorkers(0).getOverdueMs()).isGreaterThan(30_000);
    seconds(60);
    assertThat(describe().getWorkers(0).getOverdueMs()).isLessThan(1000);
  }

  @Test
  void aResumedJobIsCalledCatchingUpUntilItStops() {
    String resumed = createJobs(z1, "eu", 1, 500).getFirst();
    z1.operator.live().setPaused(resumed, true).await();
    seconds(120);
    network.delay(packet -> packet.goes("z1", SINK), 200);
    z1.operator.live().setPaused(resumed, false).await();
    seconds(8);
    assertThat(describe().getWorkers(0).getOverdueJob()).isEqualTo(resumed);
    assertThat(describe().getWorkers(0).getCatchingUp()).isTrue();

    worker(z1).setMistake(StalledJobsTest::admittingNothing);
    var _ = network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    seconds(12);
    assertThat(describe().getWorkers(0).getOverdueMs()).isGreaterThan(8000);
    assertThat(describe().getWorkers(0).getCatchingUp()).isFalse();
  }

  @Test
  void aZoneKnowsByItselfThatTheSinkIsWaitingOrHasJustResumed() {
    seconds(15);
    assertThat(describe().getShardsNotPayingList()).isEmpty();
    network.cut("z3", SINK);
    SimulatedSink sink = world.sinks.getFirst();
    sink.restore(sink.backUp());
    seconds(15);
    assertThat(describe().getShardsNotPayingList()).containsExactly(SINK);

    network.heal();
    awaitPayment(JOB);
    assertThat(describe().getShardsNotPayingList()).containsExactly(SINK);
    seconds(11);
    assertThat(describe().getShardsNotPayingList()).isEmpty();
  }

  @Test
  void oneThatItPaysAtOnceIsNeverHeldAgainstIt() {
    worker(z1).kill();
    seconds(30);
    z1.addWorker();
    for (int look = 0; look < 60; look++) {
      world.time.runFor(100);
      assertThat(describe().getWorkersList()).allMatch(it -> it.getOverdueMs() < 1000);
    }
  }

  static WorkerReport fatally(WorkerReport report) {
    var changed = report.toBuilder();
    changed.getJobsBuilderList().forEach(job -> job.setFatal(true));
    return changed.build();
  }

  private static WorkerReport admittingNothing(WorkerReport report) {
    WorkerReport.Builder changed = report.toBuilder();
    if (report.hasInventory()) {
      changed
          .getInventoryBuilder()
          .clearOverdueMs()
          .clearUnreachableShards()
          .clearUnreachableShardBits();
    }
    return changed.build();
  }

  private ZoneInfo describe() {
    return z1.operator.getZone().await().getGetZone();
  }
}

package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.GetJobRequest;
import custody.api.JobInfo;
import custody.api.JobReport;
import custody.api.ListJobsRequest;
import custody.api.MoveReply;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WorkerReport;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.knownbug.KnownBug;
import custody.lineage.Hashes;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a zone takes from its workers, and when their jobs pay (R12, R13). */
final class WorkersTest extends Script {
  private static final String SLOW = "slow";
  private static final int SLOW_MS = 60_000;

  static Stream<Named<Consumer<JobReport.Builder>>> mistakes() {
    return Stream.of(
        Named.of("a later step", report -> report.setStep(report.getStep() + 1)),
        Named.of("a later time", report -> report.setDueMs(report.getDueMs() + 3_600_000)),
        Named.of("the next state", report -> report.setState(nextState(report))),
        Named.of(
            "an unpaid step",
            report -> report.setState(nextState(report)).setStep(report.getStep() + 1)),
        Named.of("no receipt", report -> report.setState(nextState(report)).clearReceipt()));
  }

  @Test
  void aConfirmedStateIsSealed() {
    seconds(3);
    moveAndWait(z1, z2);
    assertThat(record(JOB, RecordType.SEAL).getStep()).isGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @MethodSource("mistakes")
  void noOtherStateIsStoredOrSealed(Consumer<JobReport.Builder> mistake) {
    garbleStates(z1, mistake);
    until(() -> world.books.steps(JOB) > 3);
    z1.operator.create("fast", "eu", 10, PayingJob.FOR_EVER).await();
    until(() -> world.books.steps("fast") > 120);
    assertThat(z1.operator.move("fast", "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    moveAndWait(z1, z2);

    assertThat(record("fast", RecordType.SEAL).getStep()).isZero();
    assertThat(record(JOB, RecordType.SEAL).getStep()).isZero();
    awaitPayment("fast");
    assertPaysIn(z2);
    z2.operator.retire("fast").await();
  }

  @Test
  void aJobThatItsWorkerCallsFinishedIsNotRetired() {
    var finished =
        JobReport.newBuilder().setJob(JOB).setEpoch(1).setEvent(JobReport.Event.FINISHED);
    worker(z1).setMistake(report -> report.toBuilder().addJobs(finished).build());
    seconds(5);
    assertThat(lineage()).isEqualTo("z1 CREATE");
    assertThat(info(z1).getProblem()).contains("the ledger has no final step");
    replaceWorker(z1);
    assertPaysIn(z1);
  }

  @Test
  void aReplayByOtherCodeFailsTheJobUntilTheOldCodeIsBack() {
    until(() -> world.books.steps(JOB) == 9);
    replaceWorker(z1);
    worker(z1)
        .setJob(job((state, number) -> PayingJob.next(state, number < 4 ? number : number + 1)));
    until(() -> info(z1).getStatus() == JobInfo.Status.FAILED);
    assertThat(askAs(z2, getJob()).getGetJob().getProblem()).startsWith("step 4 differs");
    assertPaysNothingFor(5);
    replaceWorker(z1);
    assertPaysIn(z1);
  }

  @Test
  void onlyItsOwnZoneReadsTheTextOfAnException() {
    worker(z1)
        .setJob(
            job((_, _) -> {
              throw new IllegalStateException("owes 734519");
            }));
    until(() -> info(z1).getStatus() == JobInfo.Status.FAILED);
    var list = Request.newBuilder().setListJobs(ListJobsRequest.getDefaultInstance());
    for (Request.Builder request : List.of(getJob(), list)) {
      assertThat(askAs(z1, request).toString()).contains("734519");
      assertThat(askAs(z2, request).toString())
          .contains("IllegalStateException")
          .doesNotContain("734519");
    }
    replaceWorker(z1);
  }

  @Test
  void noMoveOrRestartChangesWhenAJobPays() {
    long paidMs = createSlowJob();
    moveSlowJob(z1, z2);
    moveSlowJob(z2, z3);
    replaceWorker(z3);
    assertSlowJobPaysAfter(paidMs);
  }

  @Test
  void aJobThatArrivesWhileBothCalendarsAreBehindIsOnTimeOnceTheSinksIsMended() {
    long paidMs = createSlowJob();
    SinkTerm sink = requireNonNull(world.sinks.getFirst().leader());
    sink.stopRightFollower();
    sink.setWrongClock(-3_600_000);
    requireNonNull(z2.leader()).jumpClocks(0, -3_600_000);
    seconds(5);
    moveSlowJob(z1, z2);
    sink.setWrongClock(0);
    assertSlowJobPaysAfter(paidMs);
  }

  @Test
  void aNewLeaderWhoseClockIsBehindMakesNoJobLateThoughItHasYetToHearTheSink() {
    long paidMs = createSlowJob();
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    z2.replaceLeader();
    seconds(3);
    requireNonNull(z2.leader()).jumpClocks(0, -3_600_000);
    z1.operator.move(SLOW, z2.name);
    until(() -> worker(z2).epochOf(SLOW) == 2);
    network.heal();
    assertSlowJobPaysAfter(paidMs);
  }

  @Test
  void aJobThatIsSealedWithoutItsWorkerKeepsItsTimeToo() {
    long paidMs = createSlowJob();
    worker(z1).pause();
    moveSlowJob(z1, z2);
    assertSlowJobPaysAfter(paidMs);
  }

  @Test
  void theSaltLeavesWithTheState() {
    ByteString salt = z1.view().salt(JOB);
    assertThat(salt.size()).isEqualTo(Hashes.SALT_BYTES);
    moveAndWait(z1, z2);
    seconds(2);
    assertThat(Stream.of(z1, z2, z3).filter(zone -> keeps(zone, salt))).containsExactly(z2);
  }

  @Test
  void aJobWithNoSaltGetsOneBeforeItPaysOrIsSealed() {
    worker(z3).kill();
    seconds(10);
    for (SimulatedZone zone : List.of(z2, z3)) {
      zone.omitNextSalt();
      zone.operator.create(zone.name, "eu").await();
    }
    assertThat(z3.view().salt("z3")).isEmpty();
    assertThat(z3.operator.move("z3", "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    for (String job : List.of("z2", "z3")) {
      awaitPayment(job);
      assertThat(z2.view().salt(job).size()).isEqualTo(Hashes.SALT_BYTES);
    }
    assertThat(record("z3", RecordType.SEAL).getStateHash())
        .isNotEqualTo(record("z3", RecordType.CREATE).getStateHash());
  }

  private static boolean keeps(SimulatedZone zone, ByteString bytes) {
    return zone.store().rows().values().stream()
        .anyMatch(row -> Bytes.indexOf(row.toByteArray(), bytes.toByteArray()) >= 0);
  }

  private long createSlowJob() {
    z1.operator.create(SLOW, "eu", SLOW_MS, PayingJob.FOR_EVER);
    until(() -> world.books.steps(SLOW) == 1);
    long paidMs = world.time.nowMs();
    seconds(1);
    return paidMs;
  }

  private void moveSlowJob(SimulatedZone from, SimulatedZone to) {
    assertThat(from.operator.move(SLOW, to.name).outcome()).isEqualTo(MoveReply.Outcome.DONE);
    seconds(1);
  }

  /** The first step's time is read a little before the books see it. */
  private void assertSlowJobPaysAfter(long paidMs) {
    within(2 * SLOW_MS, () -> world.books.steps(SLOW) == 2);
    assertThat(world.time.nowMs() - paidMs).isBetween(SLOW_MS - 100L, SLOW_MS + 1000L);
  }

  private CustodyRecord record(String job, RecordType type) {
    return world.lineages.of(job).stream()
        .filter(record -> record.getType() == type)
        .findFirst()
        .orElseThrow();
  }

  private static void replaceWorker(SimulatedZone zone) {
    worker(zone).kill();
    zone.addWorker();
  }

  private static void garbleStates(SimulatedZone zone, Consumer<JobReport.Builder> mistake) {
    worker(zone)
        .setMistake(report -> {
          WorkerReport.Builder garbled = report.toBuilder();
          garbled.getJobsBuilderList().stream().filter(job -> job.hasState()).forEach(mistake);
          return garbled.build();
        });
  }

  private static ByteString nextState(JobReport.Builder report) {
    return ((Step.Continue) PayingJob.next(report.getState(), report.getStep() + 1)).state();
  }

  static Job job(BiFunction<ByteString, Long, Step> step) {
    return new Job() {
      @Override
      public String kind() {
        return PayingJob.KIND;
      }

      @Override
      public Step step(ByteString state, long number) {
        return step.apply(state, number);
      }
    };
  }

  private static Request.Builder getJob() {
    return Request.newBuilder().setGetJob(GetJobRequest.newBuilder().setJob(JOB));
  }

  private JobInfo info(SimulatedZone zone) {
    return zone.operator.getJob(JOB).await().getGetJob();
  }

  /** Asks z1, as this zone's auditor. */
  private Reply askAs(SimulatedZone home, Request.Builder request) {
    var auditor = new Caller(home.name, Caller.Role.AUDITOR, "eve");
    return new Call(world, z1, auditor, request.build()).await();
  }

  @Test
  @KnownBug(value = "sealed-job-pays-until-the-fence", failsWith = "steps of the sealed job")
  void aSealedJobRunsNowhereThoughItsWorkerMissesTheStop() {
    Network.Tap held = network.hold(it -> it.isAdvance() || it.isEnvelope());
    worker(z1).cutOff();
    z1.operator.move(JOB, "z2");
    until(() -> z1.view().head(JOB).getType() == RecordType.SEAL);
    seconds(1);
    long steps = world.books.steps(JOB);

    seconds(5);
    held.remove();

    assertThat(world.books.steps(JOB)).as("steps of the sealed job").isEqualTo(steps);
  }
}

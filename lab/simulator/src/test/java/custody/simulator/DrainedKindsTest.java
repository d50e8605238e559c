package custody.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Code;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.SetCodeRequest;
import custody.client.worker.Job;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import custody.core.workers.WorkerPool;
import custody.knownbug.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drains of jobs whose steps need the sink's word on their input or their version. */
final class DrainedKindsTest extends Script {
  private static final Job BROKEN = WorkersTest.job((_, _) -> null);
  private static final int HOUR_MS = 3_600_000;

  private GetDrainReply drainToZ2() {
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(140);
    return awaitEnd(z1, "all");
  }

  private void createLiveJobs(int count) {
    List<String> jobs = IntStream.range(0, count).mapToObj(i -> "live-" + i).toList();
    jobs.forEach(job -> z1.operator.createLive(job, "eu", HOUR_MS).await());
    jobs.forEach(job -> until(() -> world.books.steps(job) > 0));
  }

  private void releaseVersion2() {
    for (SimulatedZone zone : List.of(z1, z2)) {
      zone.deployNextVersion();
      seconds(1);
      zone.operator.live().accept(PayingJob.KIND, 2).await();
    }
    seconds(2);
  }

  private void replaceWorkerOfZ2() {
    z2.workers().forEach(SimulatedWorker::kill);
    z2.addWorker();
    seconds(5);
  }

  @Test
  void liveJobsAreDrainedToANewWorker() {
    createLiveJobs(10);

    assertThat(drainToZ2().getLeftJobsList()).isEmpty();
    assertThat(count(RecordType.RETURN)).isZero();
  }

  @Test
  void jobsAreDrainedToANewWorkerThatHasOnlyALaterVersion() {
    releaseVersion2();
    z1.operator.live().upgrade(JOB, 2).await();
    seconds(5);
    var first = Code.newBuilder().setKind(PayingJob.KIND).setVersion(1);
    var drop = SetCodeRequest.newBuilder().setDrop(true).setCode(first);
    z1.operator.call(Request.newBuilder().setSetCode(drop)).await();
    z2.operator.call(Request.newBuilder().setSetCode(drop)).await();
    z2.oldestVersion = 2;
    replaceWorkerOfZ2();

    assertThat(drainToZ2().getLeftJobsList()).isEmpty();
    assertPaysIn(z2);
  }

  @Test
  void aNewWorkerThatFailsAKindWithVersionsGetsOnlyCanaries() {
    releaseVersion2();
    createJobs(z1, "eu", 20, HOUR_MS);
    worker(z2).setJob(BROKEN);

    assertThat(drainToZ2().getLeftJobsList()).hasSize(21 - WorkerPool.FAILURES_TO_GIVE_UP);
    replaceWorkerOfZ2();
  }

  @Test
  void sleepingJobsWithVersionsProveANewWorker() {
    releaseVersion2();
    z1.operator.retire(JOB).await();
    createJobs(z1, "eu", 20, HOUR_MS);

    assertThat(drainToZ2().getLeftJobsList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 12", "1, 12", "8, 20"})
  void aWorkerThatFailsALiveKindGetsOnlyCanaries(int failed, int left) {
    z1.operator.retire(JOB).await();
    createLiveJobs(20);
    worker(z2).setLiveJob(new BrokenLiveJob());
    IntStream.range(0, failed)
        .forEach(i -> z2.operator.createLive("bad-" + i, "eu", HOUR_MS).await());
    seconds(2);

    assertThat(drainToZ2().getLeftJobsList()).hasSize(left);
    replaceWorkerOfZ2();
  }

  @Test
  void pausedLiveJobsProveANewWorker() {
    z1.operator.retire(JOB).await();
    List<String> jobs = IntStream.range(0, 12).mapToObj(i -> "live-" + i).toList();
    jobs.forEach(job -> z1.operator.createLive(job, "eu", 5000).await());
    jobs.forEach(job -> until(() -> world.books.steps(job) > 0));
    jobs.forEach(job -> z1.operator.live().setPaused(job, true).await());
    // They arrive with no step to replay, and the next is not early.
    jobs.forEach(job -> z1.operator.move(job, "z3").await());
    seconds(10);
    z3.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    GetDrainReply end = awaitEnd(z3, "all");

    assertThat(end.getLeftJobsList()).isEmpty();
    assertThat(end.getDrain().getCanariesInDoubtList()).isEmpty();
  }

  @Test
  void liveJobsThatCannotStepEarlyAreDrainedAndDoNotFail() {
    z1.operator.retire(JOB).await();
    createLiveJobs(20);
    worker(z2).setLiveJob(new NeverEarly());

    GetDrainReply end = drainToZ2();

    assertThat(end.getLeftJobsList()).isEmpty();
    assertThat(end.getDrain().getCanariesInDoubtList()).isEmpty();
    assertThat(z2.operator.getZone().await().getGetZone().getFailed()).isZero();
    replaceWorkerOfZ2();
  }

  @Test
  @KnownBug(value = "live-kind-that-cannot-step-early-stalls-a-drain", failsWith = "jobs left")
  void soAreThoseThatHaveSleptSinceTheyLastMoved() {
    z1.operator.retire(JOB).await();
    createLiveJobs(20);
    seconds(5);
    IntStream.range(0, 20).forEach(i -> z1.operator.move("live-" + i, "z3").await());
    worker(z2).setLiveJob(new NeverEarly());

    z3.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(140);
    GetDrainReply end = awaitEnd(z3, "all");
    replaceWorkerOfZ2();

    assertThat(end.getLeftJobsList()).as("jobs left").isEmpty();
  }

  /** Like a job that counts on an instruction before its deadline. */
  private static final class NeverEarly implements LiveJob {
    @Override
    public String kind() {
      return ListeningJob.KIND;
    }

    @Override
    public Step step(ByteString state, StepContext context) {
      checkState(context.number() == 1, "nothing has come");
      return new ListeningJob().step(state, context);
    }
  }

  private static final class BrokenLiveJob implements LiveJob {
    @Override
    public String kind() {
      return ListeningJob.KIND;
    }

    @Override
    public Step step(ByteString state, StepContext context) {
      throw new IllegalStateException("a library is missing");
    }
  }
}

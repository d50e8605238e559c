package custody.simulator;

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
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A step that needs the sink's word on its input or its version cannot be rehearsed. */
final class RehearsedKindsTest extends Script {
  private static final Job BROKEN = WorkersTest.job((_, _) -> null);
  private static final int HOUR_MS = 3_600_000;

  private GetDrainReply drainToZ2() {
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(120);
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
  void aWorkerThatFailsAKindWithVersionsGetsOnlyOneJobAsATest() {
    releaseVersion2();
    createJobs(z1, "eu", 20, HOUR_MS);
    worker(z2).setJob(BROKEN);
    z2.operator.create("first", "eu").await();
    seconds(2);

    assertThat(drainToZ2().getLeftJobsList()).hasSize(20);
    replaceWorkerOfZ2();
  }

  @Test
  void aLiveJobThatSleepsDoesNotClearAWorkerThatFailsItsKind() {
    z1.operator.retire(JOB).await();
    createLiveJobs(20);
    worker(z2).setLiveJob(new BrokenLiveJob());
    z2.operator.createLive("first", "eu", HOUR_MS).await();
    seconds(2);

    assertThat(drainToZ2().getLeftJobsList()).hasSize(19);
    replaceWorkerOfZ2();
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

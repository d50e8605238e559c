package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.OrderTakeoverRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ResolveInDoubtRequest;
import custody.api.RetireJobRequest;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S10: an operator's Retire erases no state from which a step may have to be replayed. */
final class RetirementTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;

  @BeforeEach
  void beginALog() {
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
  }

  @Test
  void theJobStopsPayingAtOnceAndKeepsItsAmountsThoughTheSinkIsLost() {
    retireAndLoseTheSink();
  }

  @Test
  @StartsWithFormat(
      number = 7,
      sites = {"z1", SINK})
  void soItDoesBeforeItsSitesAreFinalized() {
    retireAndLoseTheSink();
  }

  @Test
  void aRetirementWhoseCallerHasGoneShowsAndThenEnds() {
    retireWhileTheStorageIsAway().giveUp();
    assertThat(show(z1).getProblem()).contains("retiring", "off-site log");
    assertThat(z1.operator.live().setPaused(JOB, false).await().getRefusal().getMessage())
        .contains("being retired");

    offsite.heal();

    until(() -> z1.view().hasRetired(JOB));
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 REASSIGN, z1 RETIRE");
  }

  @Test
  void aNewLeaderEndsIt() {
    retireWhileTheStorageIsAway().giveUp();
    z1.replaceLeader();
    seconds(2);
    assertThat(show(z1).getProblem()).contains("retiring");

    offsite.heal();

    until(() -> z1.view().hasRetired(JOB));
    assertThat(world.lineages.of(JOB).getLast().getRequestedBy()).endsWith("/ada");
  }

  @Test
  @StartsWithFormat(number = 7, sites = "z1")
  void aNewLeaderOfFormat7SaysThatTheJobIsPausedAndEndsItOnceAsked() {
    offsite.fail(100);
    Call pinned = retireAt(1);
    seconds(1);
    z1.replaceLeader();
    offsite.heal();

    assertThat(pinned.await().getRetireJob().getMayBePaused()).isTrue();
    assertThat(retireAt(2).await().getRetireJob().getRetired()).isTrue();
  }

  @Test
  void aRepeatOfACallForTheEpochBeforeThePauseWaitsForTheSameEnd() {
    offsite.fail(100);
    Call pinned = retireAt(1);
    seconds(1);
    z1.replaceLeader();
    worker(z1).kill();
    z1.addWorker();
    seconds(15);

    offsite.heal();

    assertThat(pinned.await().getRetireJob().getRetired()).isTrue();
  }

  @Test
  void noMoveOrDrainTakesTheJobMeanwhile() {
    Call retirement = retireWhileTheStorageIsAway();

    assertThat(z1.operator.move(JOB, 2, "z2", 2000).await().getMove().getDetail())
        .contains("being retired");
    Call move = z1.operator.move(JOB, "z2");
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(5);
    z1.replaceLeader();
    seconds(5);
    offsite.heal();

    assertThat(retirement.await().getRetireJob().getRetired()).isTrue();
    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.RETIRED);
    awaitEnd(z1, "all");
    assertThat(z1.view().namedAsLeftBy("all")).isEmpty();
    assertThat(lineage()).doesNotContain("SEAL");
  }

  /** Each job's call comes a millisecond later in its move than the last one's. */
  @Test
  void aCallThatRacesAMoveAtEitherEndLeavesNoJobPausedAndSkipsNoPause() {
    List<String> jobs = createJobs(z1, "eu", 240, 60_000);
    for (int i = 0; i < jobs.size(); i++) {
      String job = jobs.get(i);
      Call move = z1.operator.move(job, "z2");
      world.time.runFor(i / 2);
      Call retirement = (i % 2 == 0 ? z1 : z2).operator.retire(job);
      move.await();

      boolean isRetired = retirement.await().getRetireJob().getRetired();

      assertThat(sink.ledger().find(job).isPaused()).as(job).isEqualTo(isRetired);
    }
    assertThat(jobs).anyMatch(z1.view()::hasRetired).anyMatch(z2.view()::hasRetired);
  }

  @Test
  void aJobThatIsTakenOverMeanwhileStaysPausedAndItsCallerIsTold() {
    z1.operator.setStandbys(0, "z2").await();
    seconds(10);
    Call retirement = z1.operator.retire(JOB);
    until(() -> sink.ledger().find(JOB).isPaused());
    List.of(SINK, "z2", "z3").forEach(site -> network.cut("z1", site));
    seconds(10);
    ask(Request.newBuilder().setOrderTakeover(OrderTakeoverRequest.newBuilder().setZone("z1")));
    until(() -> holds(z2));
    assertPaysNothingFor(5);

    network.heal();

    assertThat(retirement.await().getRetireJob().getMayBePaused()).isTrue();
    z2.operator.live().setPaused(JOB, false).await();
    seconds(5);
    moveAndWait(z2, z1);
    z1.replaceLeader();
    seconds(5);
    assertPaysIn(z1);
  }

  @Test
  void aJobThatIsPausedHasFailedOrHasNoWorkerEnds() {
    z2.operator.create("failed", "eu").await();
    z3.operator.create("idle", "eu").await();
    z1.operator.live().setPaused(JOB, true).await();
    worker(z2).setJob(new Failing());
    worker(z3).kill();
    seconds(15);
    assertThat(z2.operator.getJob("failed").await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.FAILED);

    assertThat(
            List.of(
                z1.operator.retire(JOB), z2.operator.retire("failed"), z3.operator.retire("idle")))
        .allMatch(call -> call.await().getRetireJob().getRetired());
  }

  /** A step that hangs would cost its worker another thread. */
  @Test
  void noWorkerStartsTheJobAgain() {
    Call retirement = retireWhileTheStorageIsAway();
    assertThat(worker(z1).jobCount()).isZero();
    z1.replaceLeader();
    seconds(5);
    assertThat(worker(z1).jobCount()).isZero();

    offsite.heal();

    assertThat(retirement.await().getRetireJob().getRetired()).isTrue();
  }

  @Test
  void itWaitsUntilStepsInDoubtAreReplayed() {
    putStepsInDoubtThatZ2HasNoWorkerFor();

    var replies = new ArrayList<Reply>();
    Call retirement = z2.operator.retire(JOB);
    z2.call(Call.CLIENT, operatorOf("z2"), retirement.request(), replies::add);
    until(() -> !replies.isEmpty());
    assertThat(replies.getFirst().getRefusal().getCode()).isEqualTo(Refusal.Code.DEADLINE_EXCEEDED);
    assertThat(replies.getFirst().getRefusal().getMessage()).contains("ledger in-doubt");
    assertThat(show(z2).getProblem()).contains("no worker", "ledger in-doubt");
    retirement.giveUp();

    z2.addWorker();
    until(() -> z2.view().hasRetired(JOB));
    checkAmounts();
  }

  @Test
  void orAreSettled() {
    putStepsInDoubtThatZ2HasNoWorkerFor();
    Call retirement = z2.operator.retire(JOB);
    seconds(5);
    assertThat(holds(z2)).isTrue();

    var settle = ResolveInDoubtRequest.newBuilder().setReason("paid by hand").setCallId(1);
    recovery.inDoubt().forEach(it -> settle.addStepsBuilder().setJob(JOB).setStep(it.getStep()));
    ask(Request.newBuilder().setResolveInDoubt(settle));

    assertThat(retirement.await().getRetireJob().getRetired()).isTrue();
  }

  @Test
  @StartsWithFormat(number = 7, sites = SINK)
  void andUntilTheReplaysAreShipped() {
    putStepsInDoubtThatZ2HasNoWorkerFor();
    z2.operator.retire(JOB);
    // The sink hears the replays only once the log has every record.
    var replays = network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    z2.addWorker();
    seconds(15);
    offsite.fail(100);
    replays.deliver();
    seconds(10);

    recover();

    until(() -> z2.view().hasRetired(JOB));
    checkAmounts();
  }

  private record Failing() implements Job {
    @Override
    public String kind() {
      return PayingJob.KIND;
    }

    @Override
    public Step step(ByteString state, long number) {
      throw new IllegalStateException("a bug");
    }
  }

  private void retireAndLoseTheSink() {
    retireWhileTheStorageIsAway().giveUp();
    assertPaysNothingFor(5);

    recover();

    until(() -> z1.view().hasRetired(JOB));
    checkAmounts();
    assertThat(z1.view().hasStateOf(JOB)).isFalse();
  }

  private void putStepsInDoubtThatZ2HasNoWorkerFor() {
    offsite.fail(100);
    seconds(5);
    moveAndWait(z1, z2);
    z2.workers().forEach(SimulatedWorker::kill);
    recover();
  }

  private Call retireWhileTheStorageIsAway() {
    offsite.fail(100);
    seconds(5);
    Call retirement = z1.operator.retire(JOB);
    seconds(3);
    assertThat(retirement.isAnswered()).isFalse();
    return retirement;
  }

  private Call retireAt(long epoch) {
    var retire = RetireJobRequest.newBuilder().setJob(JOB).setEpoch(epoch);
    return z1.operator.call(Request.newBuilder().setRetireJob(retire));
  }

  private void recover() {
    recovery.run();
    offsite.heal();
    until(() -> !recovery.info().getRecovery().getUnderWay());
  }

  private void checkAmounts() {
    seconds(10);
    assertThat(recovery.inDoubt()).isNotEmpty();
    recovery.checkAmountsAreKnown();
  }

  private static JobInfo show(SimulatedZone zone) {
    return zone.operator.getJob(JOB).await().getGetJob();
  }

  private void ask(Request.Builder request) {
    assertThat(new Call(world, sink, operatorOf(SINK), request.build()).await().hasRefusal())
        .isFalse();
  }

  private static Caller operatorOf(String site) {
    return new Caller(site, Caller.Role.OPERATOR, "ada");
  }
}

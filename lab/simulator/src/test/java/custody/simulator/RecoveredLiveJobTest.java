package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.JobHistoryRequest;
import custody.api.JobHistoryRequest.Part;
import custody.api.KnownStep;
import custody.api.ListPaymentsRequest;
import custody.api.MoveReply.Outcome;
import custody.api.Payment;
import custody.api.ReadJobRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.api.SinkJob;
import custody.api.StepInput;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** J1 to J3 across a recovery of the sink. Whatever follows the loss of the storage is lost. */
final class RecoveredLiveJobTest extends Script {
  private static final String LIVE = "live";
  private static final int MINUTE_MS = 60_000;
  private static final int HOUR_MS = 3_600_000;

  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;

  @BeforeEach
  void ship() {
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
  }

  @Test
  void anInstructionDoesNotWaitForTheUsualPauseBetweenFiles() {
    createLive(HOUR_MS);
    long files = offsite.lastFile().getEnd().getFile();
    for (int atMs = 0; atMs < 1000; atMs += 20) {
      String key = "secret-" + atMs;
      world.time.after(atMs, () -> z1.operator.live().send(LIVE, List.of(key)));
    }

    seconds(1);

    assertThat(offsite.lastFile().getEnd().getFile() - files).isGreaterThan(10);
  }

  @Test
  void noPeriodIsPaidTwice() {
    createLive(1000);
    offsite.fail(100);
    seconds(4);

    recover();

    assertThat(inputs())
        .as("each period has one step")
        .extracting(StepInput::getTimeMs)
        .doesNotHaveDuplicates();
  }

  @Test
  void aLostInstructionDoesNotBringACutOffForward() {
    createLive(HOUR_MS);
    offsite.fail(100);
    sendOnce("secret-1");

    recover();

    assertThat(inputs())
        .as("the cut-off is still to come")
        .allMatch(it -> it.getTimeMs() < World.START_OF_TIME_MS + HOUR_MS);
  }

  @Test
  void instructionsThatWaitForTheStorageHoldUpNoMove() {
    createLive(HOUR_MS);
    offsite.fail(100);
    Network.Tap replies =
        network.record(it -> it.body() instanceof Reply reply && reply.hasSendToJob());
    Call waiting = send(z1, "secret-1");
    seconds(5);

    z1.operator.move(JOB, "z2");

    within(1000, () -> holds(z2));
    assertThat(replies.packets()).as("acknowledgements before the shipping").isEmpty();
    offsite.heal();
    assertThat(waiting.await().getSendToJob().getAcceptedCount()).isOne();
  }

  @Test
  void aCutOffStaysExact() {
    createLive(MINUTE_MS);
    setPaused(LIVE, true);
    seconds(70);
    send(z1, "secret-after").await();
    offsite.fail(100);
    z1.operator.live().setPaused(LIVE, false);

    recover();

    assertThat(inputs().get(1).getConsumed()).as("the cut-off has no later instruction").isZero();
  }

  @Test
  void anInstructionThatIsSentAgainCountsOnce() {
    createLive(HOUR_MS);
    offsite.fail(100);
    Network.Tap repeats = sendOnce("secret-1");
    seconds(1);
    assertThat(z1.operator.move(LIVE, "z2").outcome()).isEqualTo(Outcome.DONE);
    long storedStep = world.lineages.of(LIVE).get(1).getStep();
    long inStoredState =
        world.books.live(LIVE).steps().stream()
            .limit(storedStep)
            .mapToLong(it -> it.instructions().size())
            .sum();

    recover();
    repeats.remove();
    send(z2, "secret-1").await();
    seconds(5);

    long since =
        inputs().stream().skip(storedStep).mapToLong(StepInput::getInstructionsCount).sum();
    assertThat(inStoredState + since).as("the job's state has it once").isOne();
  }

  @Test
  void aStepThatSawALostInstructionDoesNotConsumeTheOneThatGetsItsNumber() {
    createLive(HOUR_MS);
    offsite.fail(100);
    var _ = send(z1, "secret-1");
    awaitPayment(LIVE);
    Network.Tap repeats =
        network.hold(it ->
            it.body() instanceof Request call && call.getSendToJob().getInstructionsCount() == 1);
    Network.Tap writes =
        network.hold(
            it -> it.body() instanceof Request call && call.getWrite().getWritesCount() > 0);
    z1.replaceLeader();
    recover();
    Reply others = z1.operator.live().send(LIVE, List.of("secret-2", "secret-3")).await();
    assertThat(others.getSendToJob().getAccepted(0).getNumber()).isOne();

    writes.remove();
    seconds(5);
    repeats.remove();

    // The books check each payment against the instructions that the ledger says it consumed.
    until(() -> world.books.live(LIVE).consumed() == 3);
  }

  @Test
  void aJobWhoseFirstStepWasLostTakesInstructions() {
    offsite.fail(100);
    createLive(HOUR_MS);

    recover();

    assertThat(send(z1, "secret-1").await().getRefusal().getMessage()).isEmpty();
  }

  @Test
  void aPauseThatWasNotShippedComesBackFromItsZone() {
    offsite.fail(100);
    z1.operator.live().setPaused(JOB, true);

    recover();

    assertPaysNothingFor(10);
    setPaused(JOB, false);
    assertPaysIn(z1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseOrARetirementIsAcknowledgedOnlyOnceShipped(boolean isRelayed) {
    createLive(HOUR_MS);
    if (isRelayed) {
      network.cut("z1", SINK);
    }
    offsite.fail(100);
    Call pause = z1.operator.live().setPaused(JOB, true);
    Call retirement = z1.operator.retire(LIVE);
    seconds(5);
    assertPaysNothingFor(5);
    var read = GetHeadsRequest.newBuilder().addJobs(JOB).setOnceShipped(true);
    Call heads = call(Request.newBuilder().setGetHeads(read));
    seconds(1);
    assertThat(List.of(pause, retirement, heads)).noneMatch(Call::isAnswered);

    offsite.heal();

    assertThat(heads.await().getGetHeads().getJobs(0).getPaused()).isTrue();
    assertThat(pause.await().getPauseJob().getDone()).isTrue();
    assertThat(retirement.await().getRetireJob().getRetired()).isTrue();
  }

  @Test
  void whileTheStorageIsAwayALiveJobWaitsWithItsWorkerAndOtherJobsPay() {
    createLive(1000);
    z1.addWorker();
    offsite.fail(100);
    seconds(3);
    long steps = world.books.steps(LIVE);

    seconds(300);

    assertThat(world.books.steps(LIVE)).isEqualTo(steps);
    assertThat(count(RecordType.REASSIGN)).isZero();
    assertPaysIn(z1);
    offsite.heal();
    within(100_000, () -> world.books.steps(LIVE) > steps + 300);
  }

  @Test
  void aLiveJobStopsIfAStepOfItIsInDoubtAllTheSame() {
    createLive(MINUTE_MS);
    recover();
    world.books.expectFalseReport(LIVE);
    var report =
        ReportStepsRequest.newBuilder()
            .setRecovery(1)
            .addSteps(KnownStep.newBuilder().setJob(LIVE).setStep(2));
    var worker = new Caller("z1", Caller.Role.WORKER, "other");
    new Call(world, sink, worker, Request.newBuilder().setReportSteps(report).build()).await();

    seconds(130);

    assertThat(inputs()).hasSize(2);
    assertThat(z1.operator.getJob(LIVE).await().getGetJob().getProblem()).contains("in doubt");
    z1.operator.retire(LIVE).await();
  }

  @Test
  void aWorkerOfAnotherZoneGetsNoInputByWritingEarlyInTheNextEpoch() {
    createLive(HOUR_MS);
    SinkJob row = requireNonNull(sink.ledger().job(LIVE));
    long dueMs = Math.max(row.getDueMs(), row.getLive().getUntilMs());
    var write =
        Write.newBuilder()
            .setJob(LIVE)
            .setEpoch(row.getHead().getEpoch() + 1)
            .setStep(2)
            .setStateHash(row.getHead().getHash())
            .setInput(StepInput.newBuilder().setTimeMs(dueMs));
    var request =
        Request.newBuilder().setWrite(WriteRequest.newBuilder().addWrites(write).setWorker("w"));
    var worker = new Caller("z2", Caller.Role.WORKER, "w");

    Written heard = new Call(world, sink, worker, request.build()).await().getWrite().getResults(0);

    assertThat(heard.getInputsList()).isEmpty();
    assertThat(heard.getResult()).isEqualTo(Written.Result.NOT_YET);
  }

  @Test
  void aZoneReadsNoInboxOfAJobThatLeftWhileItsCallWaited() {
    createLive(HOUR_MS);
    var history = JobHistoryRequest.newBuilder().setJob(LIVE).setPart(Part.INBOX);
    var read = Request.newBuilder().setReadJob(ReadJobRequest.newBuilder().setHistory(history));
    var replica = new Caller("z1", Caller.Role.PEER, "1");
    var holdersWhenFound = new HashSet<String>();
    Consumer<Reply> onReply =
        reply -> {
          if (reply.getReadJob().getFound()) {
            holdersWhenFound.add(requireNonNull(sink.ledger().job(LIVE)).getHead().getZone());
          }
        };

    z1.operator.move(LIVE, "z2");
    for (int ms = 0; ms < 1000; ms++) {
      sink.deliver(term -> term.leader().onRequest(replica, read.build(), onReply));
      world.time.runFor(1);
    }

    assertThat(z2.view().holds(LIVE)).isTrue();
    assertThat(holdersWhenFound).containsExactly("z1");
  }

  @Test
  void aJobThatWasPausedBeforeItsFirstStepSaysSoToASender() {
    worker(z1).cutFromSink();
    z1.operator.createLive(LIVE, "eu", HOUR_MS).await();
    setPaused(LIVE, true);

    assertThat(send(z1, "secret-1").await().getRefusal().getMessage()).contains("paused");
  }

  private void createLive(int periodMs) {
    z1.operator.createLive(LIVE, "eu", periodMs).await();
    until(() -> world.books.steps(LIVE) == 1);
    seconds(1);
  }

  /** The job acts on it, but no answer comes, and no repeat reaches the sink. */
  private Network.Tap sendOnce(String key) {
    var _ = send(z1, key);
    awaitPayment(LIVE);
    return network.hold(it -> it.body() instanceof Request call && call.hasAddInstructions());
  }

  private static Call send(SimulatedZone zone, String key) {
    return zone.operator.live().send(LIVE, List.of(key));
  }

  private void setPaused(String job, boolean paused) {
    assertThat(z1.operator.live().setPaused(job, paused).await().getPauseJob().getDone()).isTrue();
  }

  private void recover() {
    seconds(2);
    recovery.run();
    offsite.heal();
    seconds(15);
  }

  /** What the ledger says that each of the live job's steps saw. */
  private List<StepInput> inputs() {
    var list = Request.newBuilder().setListPayments(ListPaymentsRequest.newBuilder().setJob(LIVE));
    List<Payment> lines = ask(list).getListPayments().getPaymentsList();
    assertThat(lines).isNotEmpty();
    return lines.stream().map(Payment::getInput).toList();
  }

  private Reply ask(Request.Builder request) {
    return call(request).await();
  }

  private Call call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build());
  }
}

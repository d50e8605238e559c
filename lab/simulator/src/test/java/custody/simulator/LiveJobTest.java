package custody.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import custody.api.AcceptedInstruction;
import custody.api.Caller;
import custody.api.EncryptedInstruction;
import custody.api.JobHistoryReply;
import custody.api.JobHistoryRequest;
import custody.api.JobHistoryRequest.Part;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.MoveReply.Outcome;
import custody.api.PastInstruction;
import custody.api.PastStep;
import custody.api.Policy;
import custody.api.QueryJobRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobRequest;
import custody.api.SkipInstructionRequest;
import custody.api.WorkerInfo;
import custody.api.Write;
import custody.client.worker.Instruction;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import custody.knownbug.KnownBug;
import custody.lineage.InboxKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** J1 to J3 and J5: instructions, instants, pauses and queries. */
class LiveJobTest extends Script {
  private static final String LIVE = "live";
  private static final int MINUTE_MS = 60_000;
  private static final int HOUR_MS = 3_600_000;

  private final SimulatedSink sink = world.sinks.getFirst();

  /** Its deadlines are the multiples of the period. */
  private void createLive(int periodMs) {
    sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
    z1.operator.createLive(LIVE, "eu", periodMs).await();
    until(() -> world.books.steps(LIVE) == 1);
  }

  private static Reply send(SimulatedZone zone, String... keys) {
    return zone.operator.live().send(LIVE, List.of(keys)).await();
  }

  private static void sendAndCheck(SimulatedZone zone, String... keys) {
    assertThat(send(zone, keys).getSendToJob().getAcceptedCount()).isEqualTo(keys.length);
  }

  private static String[] manyKeys(String prefix) {
    return IntStream.range(0, Limits.BATCH_INSTRUCTIONS)
        .mapToObj(i -> prefix + i)
        .toArray(String[]::new);
  }

  private static void setPaused(SimulatedZone zone, String job, boolean paused) {
    assertThat(zone.operator.live().setPaused(job, paused).await().getPauseJob().getDone())
        .isTrue();
  }

  private List<StepContext> steps() {
    return world.books.live(LIVE).steps();
  }

  private long consumed() {
    return world.books.live(LIVE).consumed();
  }

  /** JavaScript rounds an integer that is over 2^53. */
  @ParameterizedTest
  @ValueSource(strings = {"awaits", ListeningJob.SLEEP})
  void aBacklogThatMakesTooManyEffectsTakesSeveralSteps(String waiting) {
    createLive(MINUTE_MS);
    sendAndCheck(z1, waiting);
    until(() -> consumed() == 1);

    sendAndCheck(z1, manyKeys(ListeningJob.PAY));

    within(2 * MINUTE_MS, () -> consumed() == 1001);
    assertThat(steps()).extracting(it -> it.instructions().size()).endsWith(500, 500);
  }

  @ParameterizedTest
  @ValueSource(strings = {ListeningJob.THROWS, ListeningJob.OVERDRAWS})
  void aJobThatSleepsDoesNotFailOnAnEmptyInboxThatItNeverHad(String job) {
    createLive(MINUTE_MS);
    z1.operator.createLive(job, "eu", MINUTE_MS).await();
    until(() -> world.books.steps(job) == 1);

    assertThat(z1.operator.live().send(job, List.of("quote")).await().hasSendToJob()).isTrue();

    within(2 * MINUTE_MS, () -> world.books.steps(job) == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {ListeningJob.THROWS, ListeningJob.OVERDRAWS})
  void butItDoesOnOneThatItHas(String job) {
    z1.operator.createLive(job, "eu", MINUTE_MS).await();

    seconds(70);

    assertThat(z1.operator.getJob(job).await().getGetJob().getProblem()).startsWith("step 2 ");
    z1.operator.retire(job).await();
  }

  @Test
  void aLongSleepThatEndsEarlyDoesNotShowTheJobItsDeadline() {
    z1.operator.retire(JOB).await();
    var earlySteps = new ArrayList<Long>();
    worker(z1)
        .setLiveJob(
            new LiveJob() {
              @Override
              public String kind() {
                return ListeningJob.KIND;
              }

              @Override
              public Step step(ByteString state, StepContext context) {
                long nowMs = World.START_OF_TIME_MS + world.time.nowMs();
                if (context.time().toEpochMilli() > nowMs + 1000) {
                  earlySteps.add(context.number());
                }
                return new ListeningJob().step(state, context);
              }
            });
    createLive(12 * MINUTE_MS);

    within(13 * MINUTE_MS, () -> world.books.steps(LIVE) == 2);

    assertThat(earlySteps).isEmpty();
  }

  @Test
  void aWorkerThatHoldsIdsAsDoublesAnswersEachQueryInALateTerm() {
    List<String> jobs = createJobs(z1, "eu", 10, HOUR_MS);
    worker(z1)
        .setMistake(report -> {
          var changed = report.toBuilder();
          changed.getAnswersBuilderList().forEach(it -> it.setId((long) (double) it.getId()));
          return changed.build();
        });
    z1.skipTerms(1 << 20);
    z1.replaceLeader();
    seconds(5);

    List<Call> queries = jobs.stream().map(z1.operator.live()::query).toList();

    assertThat(queries).allMatch(query -> query.await().getQueryJob().hasAnswer());
  }

  @Test
  void anInstructionWakesItsJobAndItsKeyCountsOnce() {
    createLive(HOUR_MS);

    sendAndCheck(z1, "a");
    within(100, () -> consumed() == 1);

    assertThat(send(z1, "a", "b", "b").getSendToJob().getAcceptedList())
        .extracting(AcceptedInstruction::getNumber, AcceptedInstruction::getRepeated)
        .containsExactly(tuple(1L, true), tuple(2L, false), tuple(2L, true));
    seconds(5);
    assertThat(consumed()).isEqualTo(2);
  }

  @Test
  void aKeyWithAnotherBodyIsAConflictAndItsCallAddsNothing() {
    createLive(HOUR_MS);
    sendAndCheck(z1, "a");
    within(100, () -> consumed() == 1);
    assertThat(z1.operator.move(LIVE, "z2").await().hasMove()).isTrue();
    seconds(1);

    for (String key : List.of("a", "b")) {
      var send = SendToJobRequest.newBuilder().setJob(LIVE);
      send.addInstructionsBuilder().setKey("b").setBody(ByteString.copyFromUtf8("b"));
      send.addInstructionsBuilder().setKey(key).setBody(ByteString.copyFromUtf8("other"));
      Reply reply = z2.operator.call(Request.newBuilder().setSendToJob(send)).await();
      assertThat(reply.getRefusal().getMessage()).contains("the key " + key + " with another body");
    }

    seconds(2);
    assertThat(consumed()).isEqualTo(1);
  }

  @Test
  void noStepSeesASkippedInstructionOrIsWokenByIt() {
    createLive(HOUR_MS);
    setPaused(z1, LIVE, true);
    sendAndCheck(z1, "a", "b", "c", "d", "e");
    List.of(3L, 1L, 5L).forEach(this::skip);
    assertThat(history(z1, Part.INBOX, 0).getInstructionsList())
        .extracting(PastInstruction::getKey)
        .containsExactly("b", "d");
    setPaused(z1, LIVE, false);
    until(() -> steps().size() == 2);
    assertThat(steps().getLast().instructions())
        .extracting(Instruction::number)
        .containsExactly(2L, 4L);

    setPaused(z1, LIVE, true);
    sendAndCheck(z1, "f");
    assertThat(skip(6)).as("a repeat").isEqualTo(skip(6));
    sendAndCheck(z1, "f");
    setPaused(z1, LIVE, false);
    seconds(5);
    assertThat(steps()).hasSize(2);

    worker(z1).kill();
    z1.addWorker();
    sendAndCheck(z1, "g");
    until(() -> steps().size() == 3);
    assertThat(history(z1, Part.SKIPPED, 1).getInstructionsList())
        .extracting(PastInstruction::getKey, it -> it.getSkipped().getReason())
        .containsExactly(tuple("c", "bad"), tuple("e", "bad"), tuple("f", "bad"));
  }

  private Reply skip(long number) {
    world.books.live(LIVE).onSkipped(number);
    var skip = SkipInstructionRequest.newBuilder().setJob(LIVE).setNumber(number).setReason("bad");
    Reply reply = z1.operator.call(Request.newBuilder().setSkipInstruction(skip)).await();
    assertThat(reply.getSkipInstruction().hasSkipped()).isTrue();
    return reply.toBuilder().clearId().build();
  }

  @Test
  @KnownBug(value = "old-holders-backup-reads-later-instructions", failsWith = "with the old key")
  void anOldHoldersKeyOpensNoLaterInstruction() {
    createLive(HOUR_MS);
    var old = new InboxKey(z1.view().salt(LIVE));
    assertThat(z1.operator.move(LIVE, "z2").outcome()).isEqualTo(Outcome.DONE);
    sendAndCheck(z2, "later");
    until(() -> consumed() == 1);

    var stored = new ArrayList<EncryptedInstruction>();
    sink.ledger()
        .payments()
        .visit(
            0,
            step -> {
              stored.addAll(step.getInput().getInstructionsList());
              return true;
            });
    assertThat(stored).hasSize(1);
    assertThat(catchThrowable(() -> old.decrypt(stored.getFirst())))
        .as("decrypting with the old key")
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void onlyTheZoneThatHoldsAJobIsShownItsHistoryAPageAtATime() {
    createLive(HOUR_MS);
    sendAndCheck(z1, manyKeys("a"));
    sendAndCheck(z1, "b");
    until(() -> consumed() == 1001);
    assertThat(z1.operator.move(LIVE, "z2").await().hasMove()).isTrue();
    seconds(1);

    JobHistoryReply first = history(z2, Part.STEPS, 0);
    JobHistoryReply rest = history(z2, Part.STEPS, first.getNext());

    assertThat(first.getStepsList())
        .extracting(PastStep::getInstructionsCount)
        .containsExactly(0, 1000);
    PastInstruction last = rest.getSteps(0).getInstructions(0);
    assertThat(last.getSender()).startsWith("z1/operator/");
    assertThat(List.of(last.getKey(), last.getBody().toStringUtf8())).containsOnly("b");
    assertThat(rest.getNext()).isZero();
    assertThat(history(z1, Part.STEPS, 0)).isEqualTo(JobHistoryReply.getDefaultInstance());
  }

  @Test
  void whileTheStorageHangsNoHistoryIsShownAndNoSkipIsConfirmed() {
    createLive(HOUR_MS);
    requireNonNull(sink.offsite).hang();
    z1.operator.live().send(LIVE, List.of("a"));
    until(() -> consumed() == 1);
    z1.operator.live().send(LIVE, List.of("b", "c", "d"));
    seconds(1);
    world.books.live(LIVE).onSkipped(3);
    var request = SkipInstructionRequest.newBuilder().setJob(LIVE).setNumber(3).setReason("bad");
    Call skip = z1.operator.call(Request.newBuilder().setSkipInstruction(request));
    seconds(5);

    assertThat(skip.isAnswered()).isFalse();
    assertThat(history(z1, Part.STEPS, 1)).isEqualTo(JobHistoryReply.getDefaultInstance());
    assertThat(requireNonNull(sink.ledger().job(LIVE)).getLive().getSkippedInInbox()).isEqualTo(1);
    moveAndWait(z1, z2);

    requireNonNull(sink.offsite).heal();
    assertThat(skip.await().getSkipInstruction().hasSkipped()).isTrue();
    until(() -> consumed() == 4);
    assertThat(requireNonNull(sink.ledger().job(LIVE)).getLive().getSkippedInInbox()).isZero();
    assertThat(history(z1, Part.STEPS, 1).getSteps(0).getInstructions(0).getKey()).isEqualTo("a");
  }

  @Test
  void aZoneThatRefusedAJobIsShownNoneOfItsPayments() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    network.cutOneWay("z2", "z1");
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    envelopes.deliver();
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.ABORT);

    var page = JobHistoryRequest.newBuilder().setJob(JOB);
    Reply reply = z2.operator.call(Request.newBuilder().setJobHistory(page)).await();

    assertThat(reply.getJobHistory().getStepsList()).isEmpty();
  }

  private static JobHistoryReply history(SimulatedZone zone, Part part, long after) {
    var page = JobHistoryRequest.newBuilder().setJob(LIVE).setPart(part).setAfter(after);
    return zone.operator.call(Request.newBuilder().setJobHistory(page)).await().getJobHistory();
  }

  @Test
  void anInstructionIsNotCalledRepeatedBecauseTheZoneSentItTwice() {
    createLive(HOUR_MS);
    Network.Tap replies =
        network.hold(it -> it.body() instanceof Reply reply && reply.hasAddInstructions());
    Call call = z1.operator.live().send(LIVE, List.of("a", "a"));
    until(() -> replies.packets().size() > 1);

    assertThat(
            ((Reply) replies.packets().getLast().body())
                .getAddInstructions()
                .getResults(0)
                .getAcceptedList())
        .extracting(AcceptedInstruction::getRepeated)
        .containsExactly(false, true);
    replies.deliver();
    assertThat(call.await().getSendToJob().getAcceptedCount()).isEqualTo(2);
  }

  @Test
  void aJobThatWaitsWritesNothing() {
    createLive(HOUR_MS);
    z1.operator.retire(JOB).await();
    seconds(1);
    Network.Tap writes =
        network.record(
            it -> it.body() instanceof Request call && call.getWrite().getWritesCount() > 0);

    seconds(600);

    assertThat(writes.packets()).isEmpty();
  }

  @Test
  void aWakeThatIsLostIsRepeated() {
    createLive(HOUR_MS);
    worker(z1).ignoreOrders(true);
    sendAndCheck(z1, "a");
    worker(z1).ignoreOrders(false);
    assertThat(consumed()).isZero();

    within(2000, () -> consumed() == 1);
  }

  @Test
  void aNewWorkerInAnotherZoneReplaysWithTheSameInstructionsAndTimes() {
    createLive(1000);
    for (int i = 0; i < 20; i++) {
      sendAndCheck(z1, "key-" + i);
      world.time.runFor(300);
    }
    worker(z1).kill();
    sendAndCheck(z1, "unread");

    assertThat(z1.operator.move(LIVE, "z2").outcome()).isEqualTo(Outcome.DONE);

    until(() -> consumed() == 21);
    assertThat(send(z1, "late").getSendToJob().getAcceptedList()).isEmpty();
    assertThat(send(z2, "key-3").getSendToJob().getAccepted(0).getNumber()).isEqualTo(4);
  }

  @Test
  void aCutOffIsExactHoweverLateItIsComputed() {
    createLive(MINUTE_MS);
    setPaused(z1, LIVE, true);
    sendAndCheck(z1, "before");
    seconds(70);
    sendAndCheck(z1, "after");

    setPaused(z1, LIVE, false);

    until(() -> consumed() == 2);
    assertThat(steps().get(1).time().toEpochMilli())
        .as("the cut-off")
        .isEqualTo(World.START_OF_TIME_MS + MINUTE_MS);
    assertThat(steps().get(1).instructions()).hasSize(1);
  }

  @Test
  void fastClocksAndAnInstructionDoNotBringACutOffForward() {
    createLive(10 * MINUTE_MS);
    requireNonNull(sink.leader()).shiftEveryClock(20 * MINUTE_MS);
    seconds(5);

    sendAndCheck(z1, "a");
    seconds(60);

    assertThat(steps()).hasSize(2);
    assertThat(steps().getLast().time().toEpochMilli())
        .isLessThan(World.START_OF_TIME_MS + 10 * MINUTE_MS);
    requireNonNull(sink.leader()).shiftEveryClock(-20 * MINUTE_MS);
  }

  @Test
  void clocksThatStayFastBringNoLaterInstantForward() {
    createLive(MINUTE_MS);
    requireNonNull(sink.leader()).shiftEveryClock(50 * MINUTE_MS);

    within(4 * MINUTE_MS, () -> steps().size() == 4);

    assertThat(world.time.nowMs()).isBetween(3L * MINUTE_MS - 100, 3L * MINUTE_MS + 1000);
    requireNonNull(sink.leader()).shiftEveryClock(-50 * MINUTE_MS);
    within(2 * MINUTE_MS, () -> steps().size() == 5);
    assertThat(world.time.nowMs()).isBetween(4L * MINUTE_MS - 100, 4L * MINUTE_MS + 1000);
  }

  @Test
  void norADelayThatBeginsMeanwhile() {
    createLive(MINUTE_MS);
    requireNonNull(sink.leader()).shiftEveryClock(50 * MINUTE_MS);
    seconds(5);
    long sentMs = world.time.nowMs();
    sendAndCheck(z1, ListeningJob.DELAY);

    within(2 * MINUTE_MS, () -> steps().size() == 3);

    assertThat(world.time.nowMs() - sentMs).isBetween(MINUTE_MS - 100L, MINUTE_MS + 1000L);
    requireNonNull(sink.leader()).shiftEveryClock(-50 * MINUTE_MS);
  }

  @Test
  void aJumpThatPutsTheClocksRightDelaysOnlyTheInstantThatIsAwaited() {
    requireNonNull(sink.leader()).shiftEveryClock(-20_000);
    createLive(MINUTE_MS);
    until(() -> steps().size() == 2);
    requireNonNull(sink.leader()).shiftEveryClock(20_000);

    within(3 * MINUTE_MS, () -> steps().size() == 4);

    assertThat(world.time.nowMs()).isBetween(2L * MINUTE_MS - 100, 2L * MINUTE_MS + 1000);
  }

  @Test
  void theZonesSlowClocksDelayNoInstant() {
    createLive(MINUTE_MS);
    world.zones().forEach(it -> requireNonNull(it.leader()).jumpClocks(0, -20 * MINUTE_MS));

    within(4 * MINUTE_MS, () -> steps().size() == 4);

    assertThat(world.time.nowMs()).isBetween(3L * MINUTE_MS - 100, 3L * MINUTE_MS + 1000);
  }

  @Test
  void norDoesNamingItUnderFastClocks() {
    requireNonNull(sink.leader()).shiftEveryClock(9 * MINUTE_MS);
    createLive(10 * MINUTE_MS);
    requireNonNull(sink.leader()).shiftEveryClock(-9 * MINUTE_MS);

    within(11 * MINUTE_MS, () -> steps().size() == 2);

    assertThat(world.time.nowMs()).isBetween(10L * MINUTE_MS, 10L * MINUTE_MS + 1000);
  }

  @Test
  void anInstructionFromUnderFastClocksDoesNotWaitForItsDate() {
    createLive(MINUTE_MS);
    setPaused(z1, LIVE, true);
    seconds(70);
    requireNonNull(sink.leader()).shiftEveryClock(20 * MINUTE_MS);
    seconds(5);
    sendAndCheck(z1, "a");
    requireNonNull(sink.leader()).shiftEveryClock(-20 * MINUTE_MS);
    seconds(5);

    setPaused(z1, LIVE, false);

    within(2000, () -> consumed() == 1);
    assertThat(steps().getLast().time().toEpochMilli())
        .isLessThan(World.START_OF_TIME_MS + 2 * MINUTE_MS);
  }

  @Test
  void aSleepingJobLeavesItsInstructionsUntilItsInstantAndThenTakesThemInBatches() {
    createLive(MINUTE_MS);
    sendAndCheck(z1, ListeningJob.SLEEP);
    until(() -> consumed() == 1);
    sendAndCheck(z1, manyKeys("a"));
    sendAndCheck(z1, "b");

    within(MINUTE_MS, () -> consumed() > 1);
    assertThat(world.time.nowMs()).isGreaterThanOrEqualTo(MINUTE_MS);

    until(() -> consumed() == 1002);
    assertThat(steps().get(2).instructions()).hasSize(1000);
  }

  @Test
  void aJobCannotEndWhileAnInstructionWaits() {
    createLive(HOUR_MS);
    Network.Tap lastStep =
        network.hold(it ->
            it.body() instanceof Request call
                && call.getWrite().getWritesList().stream().anyMatch(Write::getFinishes));
    sendAndCheck(z1, ListeningJob.END);
    awaitPacket(lastStep);
    sendAndCheck(z1, "just in time");
    lastStep.deliver();

    until(() -> world.books.hasFinished(LIVE));

    assertThat(consumed()).isEqualTo(2);
    assertThat(send(z1, "too late").getSendToJob().getAcceptedList()).isEmpty();
  }

  @Test
  void aFullInboxRefusesNewKeysAndStillKnowsOldOnes() {
    createLive(HOUR_MS);
    setPaused(z1, LIVE, true);
    for (int i = 0; i < Limits.INBOX_INSTRUCTIONS / Limits.BATCH_INSTRUCTIONS; i++) {
      sendAndCheck(z1, manyKeys(i + "-"));
    }

    assertThat(send(z1, "0-0", "new").getRefusal().getMessage()).contains("is full");
    sendAndCheck(z1, "0-0");
    z1.operator.retire(LIVE).await();
  }

  @Test
  void theSinkNeverSeesAnInstructionOrItsKey() {
    createLive(HOUR_MS);
    Network.Tap calls = network.record(it -> it.to().equals(SINK));

    sendAndCheck(z1, "secret");
    until(() -> consumed() == 1);

    assertThat(calls.packets())
        .map(it -> (Request) it.body())
        .anyMatch(Request::hasAddInstructions)
        .noneMatch(it -> it.toByteString().toString(ISO_8859_1).contains("secret"));
  }

  @Test
  void instructionsNeedALiveJobAndAnOffsiteLog() {
    assertThat(z1.operator.live().send(JOB, List.of("a")).await().getRefusal().getMessage())
        .contains("off-site log");
    createLive(HOUR_MS);
    assertThat(z1.operator.live().send(JOB, List.of("a")).await().getRefusal().getMessage())
        .contains("not a LiveJob");
  }

  @Test
  void aPausedJobStaysPausedThroughAMoveAndANewWorkerAndThenCatchesUp() {
    setPaused(z1, JOB, true);
    long steps = world.books.steps(JOB);

    moveAndWait(z1, z2);
    worker(z2).kill();
    z2.addWorker();
    sink.replaceLeader();
    seconds(40);

    assertThat(world.books.steps(JOB)).isEqualTo(steps);
    assertThat(z2.operator.getZone().await().getGetZone().getWorkersList())
        .extracting(WorkerInfo::getOverdueMs)
        .containsOnly(0L);
    setPaused(z2, JOB, false);
    within(10_000, () -> world.books.steps(JOB) > steps + 40);
  }

  @Test
  void aLateCopyOfAPauseDoesNotUndoTheResume() {
    Call pause = z1.operator.live().setPaused(JOB, true);
    pause.await();
    setPaused(z1, JOB, false);

    assertThat(pause.again().await().getPauseJob().getDone()).isFalse();

    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(sites = "sink")
  void aSinkThatIsNotFinalizedTakesNoPauseAndNoLiveJob() {
    assertThat(z1.operator.live().setPaused(JOB, true).await().getRefusal().getMessage())
        .contains("finalized");

    z1.operator.createLive(LIVE, "eu", 1000).await();
    seconds(2);

    JobInfo live = z1.operator.getJob(LIVE).await().getGetJob();
    assertThat(live.getProblem()).contains("finalize the sink");
    z1.operator.retire(LIVE).await();
  }

  /** The job could move there, and that zone could not resume it. */
  @Test
  @StartsWithFormat(number = 6, sites = "z2")
  void noJobIsPausedUntilEveryZoneIsFinalized() {
    assertThat(z1.operator.live().setPaused(JOB, true).await().getRefusal().getMessage())
        .contains("`custody finalize z2`");
    setPaused(z1, JOB, false);
    assertPaysIn(z1);

    z2.finalizeFormat();
    seconds(1);

    setPaused(z1, JOB, true);
    moveAndWait(z1, z2);
    setPaused(z2, JOB, false);
    assertPaysIn(z2);
  }

  @Test
  void aQueryWaitsUntilItsWorkerHasCaughtUpWithTheLedger() {
    seconds(20);
    setPaused(z1, JOB, true);
    worker(z2).slowDown(JOB, 2000);
    worker(z1).kill();
    moveAndWait(z1, z2);
    world.time.runFor(500);

    assertThat(z2.operator.live().query(JOB).await().getQueryJob().getStep())
        .isEqualTo(world.books.steps(JOB));
    assertThat(z1.operator.live().query(JOB).await().getQueryJob().hasAnswer()).isFalse();
    worker(z2).slowDown(JOB, 0);
  }

  /** The client repeats a query that gets neither an answer nor a refusal. */
  @Test
  void aQueryThatMayHaveEndedItsWorkerIsRefused() {
    SimulatedWorker first = worker(z1);
    z1.addWorker();
    seconds(2);
    first.pause();
    // One copy, as on a stream that does not break.
    var replies = new ArrayList<Reply>();
    var query = Request.newBuilder().setQueryJob(QueryJobRequest.newBuilder().setJob(JOB)).build();
    var operator = new Caller("z1", Caller.Role.OPERATOR, "ada");
    z1.call(Call.CLIENT, operator, query, () -> false, replies::add);
    world.time.runFor(500);

    first.kill();

    until(() -> !replies.isEmpty());
    assertThat(replies.getFirst().getRefusal().getMessage())
        .contains("ended while it had this query");
  }
}

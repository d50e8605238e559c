package custody.simulator;

import static custody.api.MoveReply.Outcome.ALREADY_THERE;
import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.EPOCH_NOT_HELD;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static custody.api.MoveReply.Outcome.IN_ANOTHER_MOVE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AbortRequest;
import custody.api.Caller;
import custody.api.CloseRequest;
import custody.api.CreateJobRequest;
import custody.api.DrainPlan;
import custody.api.GetJobRequest;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.MoveRequest;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RetireJobRequest;
import custody.api.RetryJobRequest;
import custody.core.log.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a caller hears stays true, whatever other copies of its call are about. */
class FinalAnswersTest extends Script {
  private static final Caller ADA = new Caller("z1", Caller.Role.OPERATOR, "ada");
  private static final int UNLIKE_JOBS = 400;
  private static final ByteString STATE =
      PayingJob.firstState("secret", 1000, PayingJob.FOR_EVER, PayingJob.SMALL);

  /** Gives the leader one copy, and collects its reply. */
  private List<Reply> once(Request.Builder request) {
    var replies = new ArrayList<Reply>();
    z1.deliver(term -> term.leader().onRequest(ADA, request.build(), replies::add));
    return replies;
  }

  private Reply await(List<Reply> replies) {
    until(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private Request.Builder create(String requestId) {
    world.books.expectCreate(STATE);
    var create = CreateJobRequest.newBuilder().setJob("loan").setKind(PayingJob.KIND);
    return Request.newBuilder()
        .setCreateJob(create.putLabels("region", "us").setState(STATE).setRequestId(requestId));
  }

  private static void close(SimulatedZone zone) {
    zone.operator.call(Request.newBuilder().setClose(CloseRequest.getDefaultInstance())).await();
  }

  private long entriesWithTheState() {
    return z1.backUp().log().stream()
        .filter(
            entry -> entry.toByteString().toString(ISO_8859_1).contains(STATE.toString(ISO_8859_1)))
        .count();
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "drawn-afresh"})
  void aRepeatedCreateIsNotRefusedWhileTheFirstMakesTheJob(String repeatsId) {
    network.cut("z1", SINK);
    List<Reply> first = once(create("first"));
    close(z1);
    List<Reply> repeat = once(create(repeatsId));
    seconds(1);
    z1.operator.reopen().await();
    network.heal();

    assertThat(await(first).getCreateJob().getCreated()).isTrue();
    assertThat(await(repeat).getCreateJob().getSame()).isTrue();
    assertThat(await(repeat).getCreateJob().getCreated()).isEqualTo(repeatsId.equals("first"));
  }

  @Test
  void aLateCopyOfACreateSharesTheAnswerOfItsRepeat() {
    close(z1);
    network.cut("z1", SINK);
    List<Reply> repeat = once(create("first"));
    seconds(1);
    z1.operator.reopen().await();
    List<Reply> late = once(create("first"));
    network.heal();

    assertThat(List.of(await(late), await(repeat)))
        .allMatch(reply -> reply.getCreateJob().getCreated());
    assertThat(z1.view().holds("loan")).isTrue();
  }

  @Test
  void aCreateOfATakenIdLogsNoState() {
    await(once(create("first")));
    z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'eu'")).await();
    awaitEnd(z1, "policy-1");
    long before = entriesWithTheState();

    assertThat(await(once(create("second"))).getCreateJob().getSame()).isTrue();
    assertThat(entriesWithTheState()).isEqualTo(before).isPositive();
  }

  @Test
  void norDoesOneThatARuleForbidsWhileItsIdIsBeingReserved() {
    network.cut("z1", SINK);
    List<Reply> create = once(create("first"));
    z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'eu'")).await();
    network.heal();

    assertThat(await(create).hasRefusal()).isTrue();
    assertThat(entriesWithTheState()).isZero();
  }

  @Test
  void aRetireThatSharesAnEntryWithTheJobsReturnRetiresIt() {
    Network.Tap envelopes = network.hold(packet -> packet.isEnvelope() && !packet.isReclaim());
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    z1.operator.abort(JOB).await();
    awaitPacket(verdicts);

    List<Reply> retire =
        once(Request.newBuilder().setRetireJob(RetireJobRequest.newBuilder().setJob(JOB)));
    verdicts.packets().getFirst().arrival().run();

    assertThat(await(retire).getRetireJob().getRetired()).isTrue();
    assertThat(lineage()).endsWith("z1 RETURN, z1 RETIRE");
  }

  @Test
  void anAbortFindsAMoveThatIsAboutToBeDecidedAgain() {
    network.cut("z1", "z2");
    seconds(5);
    Call move = z1.operator.move(JOB, "z2");
    seconds(1);
    // A rule that is set and lifted takes the move from its line, and leaves it free to go.
    z1.setQuorumDelay(300);
    z1.operator.setPolicy(Policy.newBuilder().setLeave("false"));
    until(() -> z1.view().policy().getVersion() == 1);
    z1.setQuorumDelay(20_000);
    world.time.runFor(300);
    z1.setQuorumDelay(2);
    z1.operator.setPolicy(Policy.newBuilder());

    assertThat(z1.operator.abort(JOB).await().getAbort().getCalledOff()).isTrue();
    network.heal();
    assertThat(move.outcome()).isEqualTo(GAVE_UP);
  }

  @Test
  void aDeposedLeaderAnswersNoRetry() {
    var replies = new ArrayList<Reply>();
    var retry = Request.newBuilder().setRetryJob(RetryJobRequest.newBuilder().setJob(JOB)).build();
    ZoneTerm old = z1.depose();
    z1.elect();

    old.loop().run(() -> old.leader().onRequest(ADA, retry, replies::add));
    seconds(2);

    assertThat(replies).isEmpty();
  }

  private void leaveAndComeBack() {
    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(DONE);
    assertThat(z2.operator.move(JOB, "z1").outcome()).isEqualTo(DONE);
  }

  @Test
  void aLateAbortSparesTheMoveOfAJobThatHasComeBack() {
    leaveAndComeBack();
    network.cut("z1", "z2");
    seconds(5);
    Call move = z1.operator.move(JOB, "z2");
    seconds(1);
    var abort = AbortRequest.newBuilder().setJob(JOB);

    Reply late = await(once(Request.newBuilder().setAbort(abort.setEpoch(1))));
    Reply timely = await(once(Request.newBuilder().setAbort(abort.setEpoch(3))));
    network.heal();

    assertThat(late.getAbort().getCalledOff()).isFalse();
    assertThat(timely.getAbort().getCalledOff()).isTrue();
    assertThat(move.outcome()).isEqualTo(GAVE_UP);
  }

  @Test
  void aLateRetryDoesNotStartIt() {
    leaveAndComeBack();
    worker(z1).setJob(WorkersTest.job((_, _) -> null));
    until(() -> z1.operator.getJob(JOB).await().getGetJob().getStatus() == JobInfo.Status.FAILED);
    worker(z1).setJob(new PayingJob());
    var retry = RetryJobRequest.newBuilder().setJob(JOB);

    Reply late = await(once(Request.newBuilder().setRetryJob(retry.setEpoch(1))));
    Reply timely = await(once(Request.newBuilder().setRetryJob(retry.setEpoch(3))));

    assertThat(late.getRetryJob().getRetried()).isFalse();
    assertThat(timely.getRetryJob().getRetried()).isTrue();
  }

  @Test
  void aLateRetirementDoesNotEndIt() {
    leaveAndComeBack();
    var retire = RetireJobRequest.newBuilder().setJob(JOB);

    Reply late = await(once(Request.newBuilder().setRetireJob(retire.setEpoch(1))));
    Reply timely = await(once(Request.newBuilder().setRetireJob(retire.setEpoch(3))));

    assertThat(late.getRetireJob().getRetired()).isFalse();
    assertThat(timely.getRetireJob().getRetired()).isTrue();
  }

  @Test
  void norDoesOneThatArrivesLongAfterItsCallerGaveUp() {
    Network.Tap late = network.hold(it -> it.body() instanceof Request r && r.hasRetireJob());
    Call retire = z1.operator.retire(JOB);
    seconds(4);
    retire.giveUp();
    seconds(116);

    late.packets().getFirst().arrival().run();
    seconds(2);

    assertThat(holds(z1)).as("the job is still held").isTrue();
  }

  private boolean isArrivingIn(SimulatedZone zone) {
    return zone.operator.getJob(JOB).await().getGetJob().getArriving();
  }

  private void cutOffTheSink() {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
  }

  private Call askZ2WhileTheJobArrives() {
    cutOffTheSink();
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    Call again = z2.operator.move(JOB, "z2");
    seconds(5);
    assertThat(again.isAnswered()).isFalse();
    return again;
  }

  @Test
  void aJobIsNotAlreadyThereUntilTheZoneThatItLeftIsFenced() {
    Call again = askZ2WhileTheJobArrives();
    z2.replaceLeader();
    seconds(5);
    assertThat(again.isAnswered()).isFalse();
    assertThat(isArrivingIn(z2)).isTrue();

    network.heal();

    assertThat(again.outcome()).isEqualTo(ALREADY_THERE);
    assertThat(isArrivingIn(z2)).isFalse();
  }

  @Test
  void norIsOneThatMovesOnMeanwhile() {
    Call again = askZ2WhileTheJobArrives();
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    network.heal();

    assertThat(again.outcome()).isIn(IN_ANOTHER_MOVE, EPOCH_NOT_HELD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"z1", "z2"})
  void aJobThatWasMadeOrConfirmedInAZoneIsThereWithoutTheSink(String name) {
    SimulatedZone zone = world.zone(name);
    if (!holds(zone)) {
      moveAndWait(z1, zone);
      assertPaysIn(zone);
    }
    cutOffTheSink();
    assertThat(zone.operator.move(JOB, name).outcome()).isEqualTo(ALREADY_THERE);

    worker(zone).kill();
    zone.addWorker();
    until(() -> lineage().endsWith("REASSIGN"));

    assertThat(zone.operator.move(JOB, name).outcome()).isEqualTo(ALREADY_THERE);
    assertThat(isArrivingIn(zone)).isFalse();
  }

  private long firstEpochOf(MoveRequest.Builder move) {
    var get = GetJobRequest.newBuilder().setJob(JOB).setMove(move.clone().clearEpoch());
    return z1.operator.call(Request.newBuilder().setGetJob(get)).await().getGetJob().getMoveEpoch();
  }

  @Test
  void aZoneTellsWithWhichEpochItHasMetAMove() {
    var move = MoveRequest.newBuilder().setJob(JOB).setTo("z1").setRequestId("night");
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    assertThat(z1.operator.call(Request.newBuilder().setMove(move.setEpoch(1))).outcome())
        .isEqualTo(EPOCH_NOT_HELD);
    assertThat(firstEpochOf(move)).isZero();
    assertThat(z1.operator.call(Request.newBuilder().setMove(move.setEpoch(3))).outcome())
        .isEqualTo(ALREADY_THERE);
    network.cut("z1", "z3");
    seconds(5);
    var waiting = move.clone().setTo("z3").setRequestId("day");
    z1.operator.call(Request.newBuilder().setMove(waiting));
    seconds(1);
    assertThat(firstEpochOf(waiting)).isEqualTo(3);
    z1.operator.abort(JOB).await();

    moveAndWait(z1, z2);
    z1.replaceLeader();

    assertThat(firstEpochOf(move)).isEqualTo(3);
    assertThat(firstEpochOf(waiting)).isEqualTo(3);
    assertThat(firstEpochOf(move.setRequestId("new"))).isZero();
  }

  @Test
  void movesThatWaitForAClosedAndSilentZoneFillOnlyItsLine() {
    close(z2);
    seconds(2);
    network.cut("z1", "z2");
    seconds(5);
    var move = MoveRequest.newBuilder().setJob(JOB).setEpoch(1).setTo("z2").setPatienceMs(1000);
    for (int i = 0; i < 50_000; i++) {
      assertThat(once(Request.newBuilder().setMove(move.setRequestId("back-" + i)))).isEmpty();
    }

    assertThat(once(Request.newBuilder().setMove(move.setRequestId("one-more"))))
        .extracting(reply -> reply.getRefusal().getCode())
        .containsExactly(Refusal.Code.RESOURCE_EXHAUSTED);
    assertThat(z1.operator.move(JOB, "z3").outcome()).isEqualTo(DONE);
  }

  @Test
  void retirementsThatWaitForTheSinkAreBounded() {
    List.of("z1", "z2", "z3").forEach(zone -> network.cut(zone, SINK));
    var retire = RetireJobRequest.newBuilder().setJob(JOB);
    String padding = "x".repeat(Limits.REASON_CHARS - 10);
    List<Reply> refused = List.of();
    for (int i = 0; i < 100_000 && refused.isEmpty(); i++) {
      if (i % 5000 == 0) {
        seconds(1);
      }
      refused = once(Request.newBuilder().setRetireJob(retire.setReason(padding + i)));
    }

    assertThat(refused)
        .extracting(reply -> reply.getRefusal().getCode())
        .containsExactly(Refusal.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void aNewLeaderDoesNotTakeBackThatAJobHasGone() {
    moveAndWait(z1, z2);
    network.cut("z1", "z2");
    z1.replaceLeader();

    assertThat(z1.operator.getJob(JOB).await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.DEPARTED);
    assertThat(z1.operator.abort(JOB).await().getAbort().getReclaiming()).isFalse();
  }

  @Test
  void norThatItHasRetired() {
    assertThat(z1.operator.retire(JOB).await().getRetireJob().getJob().getStatus())
        .isEqualTo(JobInfo.Status.RETIRED);
    List.of("z1", "z2", "z3").forEach(zone -> network.cut(zone, SINK));
    z1.replaceLeader();

    assertThat(z1.operator.getJob(JOB).await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.RETIRED);
  }

  @Test
  void norWhatAReadHasShown() {
    z1.operator.create("later", "eu").await();
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2").setPerMinute(6));
    until(() -> z2.view().countHeld() == 1);
    String gone = holds(z2) ? JOB : "later";
    while (z1.operator.getJob(gone).await().getGetJob().getStatus() != JobInfo.Status.DEPARTED) {
      world.time.runFor(1);
    }
    network.cut("z1", "z2");
    z1.replaceLeader();

    assertThat(z1.operator.getJob(gone).await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.DEPARTED);
  }

  @Test
  void aDeposedLeaderProposesNoState() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z2.operator.create("far", "us").await();
    z2.operator.move("far", "z1");
    awaitPacket(envelopes);
    ZoneTerm old = z1.depose();

    var envelope = (PeerCall) envelopes.packets().getFirst().body();
    old.loop().run(() -> old.leader().onPeerCall("z2", envelope, _ -> {}));
    once(create("first"));
    seconds(1);

    assertThat(old.depose().stream().map(Entry::toByteString)).noneMatch(PayingJob::hasStateIn);
  }

  @Test
  void theRulesJudgeABigMessageOverManyTurns() {
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region != 'us'")).await();
    createUnlikeJobs();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    List<Call> moves = moveUnlikeJobs();
    seconds(1);
    PeerCall biggest =
        envelopes.packets().stream()
            .map(packet -> (PeerCall) packet.body())
            .max(Comparator.comparingInt(call -> call.getEnvelopes().getParcelsCount()))
            .orElseThrow();
    assertThat(biggest.getEnvelopes().getParcelsCount()).isGreaterThan(200);
    var turns = new ArrayList<Integer>();
    z2.deliver(term -> {
      term.letWorkTakeTime();
      turns.add(term.countTurnsAskedFor());
    });

    z2.hearCall("z1", biggest);
    until(() -> z2.view().countHeld() > 200);

    z2.deliver(term -> turns.add(term.countTurnsAskedFor()));
    assertThat(turns.getLast()).isGreaterThan(turns.getFirst());
    envelopes.deliver();
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
  }

  private void createUnlikeJobs() {
    IntStream.range(0, UNLIKE_JOBS)
        .mapToObj(i -> z1.operator.create("own-" + i, "region-" + i, 600_000, PayingJob.FOR_EVER))
        .toList()
        .forEach(Call::await);
    seconds(3);
  }

  private List<Call> moveUnlikeJobs() {
    return IntStream.range(0, UNLIKE_JOBS)
        .mapToObj(i -> z1.operator.move("own-" + i, "z2"))
        .toList();
  }

  @Test
  void andMovesThatHaveWaitedAsTheyStart() {
    createUnlikeJobs();
    network.cut("z1", "z2");
    seconds(10);
    List<Call> moves = moveUnlikeJobs();
    seconds(1);
    z1.deliver(ZoneTerm::letWorkTakeTime);

    network.heal();

    assertThat(moves).allMatch(move -> move.outcome() == DONE);
    assertThat(z1.backUp().log())
        .flatMap(Entry::getCommandsList)
        .allMatch(command -> command.getSeal().getJobsCount() < UNLIKE_JOBS / 2);
  }

  @Test
  void andSealedJobsAsTheyAreSentAgain() {
    createUnlikeJobs();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    List<Call> moves = moveUnlikeJobs();
    seconds(1);
    int sentOnce = envelopes.packets().size();

    z1.deliver(term -> {
      term.letWorkTakeTime();
      term.reconnect();
    });
    until(() -> envelopes.packets().size() > sentOnce);

    assertThat(envelopes.packets().stream().skip(sentOnce))
        .map(packet -> ((PeerCall) packet.body()).getEnvelopes().getParcelsCount())
        .allMatch(parcels -> parcels < UNLIKE_JOBS / 2);
    envelopes.deliver();
    assertThat(moves).allMatch(move -> move.outcome() == DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andAMessageOfMovesOrCreates(boolean areMoves) {
    var turns = new ArrayList<Integer>();
    var replies = new ArrayList<List<Reply>>();
    z1.deliver(term -> {
      term.letWorkTakeTime();
      turns.add(term.countTurnsAskedFor());
    });

    for (int i = 0; i < 2000; i++) {
      var move = MoveRequest.newBuilder().setJob(JOB).setEpoch(1).setTo("z1").setRequestId("r" + i);
      replies.add(once(areMoves ? Request.newBuilder().setMove(move) : create("r" + i)));
    }
    world.time.runFor(1);

    z1.deliver(term -> turns.add(term.countTurnsAskedFor()));
    assertThat(turns.getLast()).isGreaterThan(turns.getFirst());
    assertThat(replies).noneMatch(reply -> await(reply).hasRefusal());
  }
}

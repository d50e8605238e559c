package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import custody.api.Caller;
import custody.api.Calls;
import custody.api.DrainPlan;
import custody.api.JobInfo;
import custody.api.ListJobsRequest;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No change begins once its caller has given up, wherever it was waiting until then. */
class ExpiredCallsTest extends Script {
  private static Stream<Request> everyKindOfChange() {
    return Request.getDescriptor().getOneofs().getFirst().getFields().stream()
        .map(ExpiredCallsTest::emptyCall)
        .filter(Calls::changes);
  }

  private static Request emptyCall(FieldDescriptor call) {
    Request.Builder request = Request.newBuilder();
    return request.setField(call, request.newBuilderForField(call).build()).build();
  }

  private void giveUpAfterAWhile(Call call) {
    seconds(3);
    assertThat(call.isAnswered()).isFalse();
    call.giveUp();
  }

  private void cutZ1FromTheSink() {
    network.cut("z1", SINK);
    seconds(5);
  }

  private void healAndWait() {
    network.heal();
    seconds(20);
  }

  @Test
  void everyKindThatArrivesLateIsDropped() {
    var replies = new ArrayList<Reply>();
    for (SimulatedSite<?> site : List.of(z1, world.sinks.getFirst())) {
      var operator = new Caller(site.name, Caller.Role.OPERATOR, "ada");
      everyKindOfChange()
          .forEach(late -> site.call(Call.CLIENT, operator, late, () -> true, replies::add));
    }
    seconds(2);

    assertThat(replies)
        .hasSize(2 * (int) everyKindOfChange().count())
        .allMatch(reply -> reply.getRefusal().getCode() == Refusal.Code.DEADLINE_EXCEEDED);
  }

  @Test
  void aCreateThatWaitedForTheSinkMakesNoJobAndFreesItsId() {
    cutZ1FromTheSink();
    giveUpAfterAWhile(z1.operator.create("loan", "eu"));

    healAndWait();

    assertThat(z1.view().holds("loan")).isFalse();
    assertThat(z2.operator.create("loan", "eu").await().getCreateJob().getCreated()).isTrue();
  }

  @Test
  void aRepeatThatHasJoinedItKeepsItAlive() {
    cutZ1FromTheSink();
    Call first = z1.operator.create("loan", "eu");
    giveUpAfterAWhile(first);
    var replies = new ArrayList<Reply>();
    z1.call(
        Call.CLIENT, new Caller("z1", Caller.Role.OPERATOR, "ada"), first.request(), replies::add);
    seconds(1);

    healAndWait();

    assertThat(replies).singleElement().matches(reply -> reply.getCreateJob().getCreated());
  }

  @Test
  void anInstructionThatMayStillReachTheSinkIsShownAsItsJobsProblem() {
    var _ = sendAndGiveUp();

    cutZ1FromTheSink();
    assertThat(problemOfCard()).contains("may still arrive");
    z1.replaceLeader();
    seconds(5);
    assertThat(problemOfCard()).contains("may still arrive");
    healAndWait();
    assertThat(problemOfCard()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a cut", "an election"})
  void anInstructionThatArrivesAfterItsCallerHasLookedIsTurnedAway(String meanwhile) {
    Network.Tap held = sendAndGiveUp();
    if (meanwhile.equals("a cut")) {
      cutZ1FromTheSink();
      healAndWait();
    } else if (meanwhile.equals("an election")) {
      z1.replaceLeader();
      seconds(5);
    }

    assertThat(problemOfCard()).isEmpty();
    held.deliver();
    seconds(1);

    Reply next = z1.operator.live().send("card", List.of("timely")).await();
    assertThat(next.getSendToJob().getAccepted(0).getNumber()).isEqualTo(1);
  }

  @Test
  void aLookHoldsUpNoInstructionWhoseCallerStillWaits() {
    createCard();
    Network.Tap held = network.hold(it -> it.body() instanceof Request r && r.hasAddInstructions());
    Call send = z1.operator.live().send("card", List.of("slow"));
    awaitPacket(held);

    assertThat(problemOfCard()).isEmpty();
    held.deliver();

    assertThat(send.await().getSendToJob().getAccepted(0).getNumber()).isEqualTo(1);
  }

  @Test
  void aZoneCallsNoPausedJobRunning() {
    createCard();
    z1.operator.live().setPaused("card", true).await();
    seconds(2);
    var list = Request.newBuilder().setListJobs(ListJobsRequest.getDefaultInstance());

    assertThat(z1.operator.call(list).await().getListJobs().getJobsList())
        .extracting(JobInfo::getJob, JobInfo::getStatus, JobInfo::getPaused)
        .containsExactly(
            tuple("card", JobInfo.Status.WAITING, true), tuple(JOB, JobInfo.Status.RUNNING, false));
    assertThat(z1.operator.lookAt("card").await().getGetJob().getPaused()).isTrue();
    cutZ1FromTheSink();
    assertThat(z1.operator.call(list).await().getListJobs().getJobsList())
        .allMatch(it -> !it.getSinkProblem().isEmpty());
  }

  /** Returns what keeps the instruction from the sink. */
  private Network.Tap sendAndGiveUp() {
    createCard();
    assertThat(problemOfCard()).isEmpty();
    Network.Tap held = network.hold(it -> it.body() instanceof Request r && r.hasAddInstructions());
    Call late = z1.operator.live().send("card", List.of("late"));
    awaitPacket(held);
    late.giveUp();
    return held;
  }

  @Test
  void anInstructionWhoseFirstAnswerWasLostIsNotRefused() {
    createCard();
    Network.Tap lost = network.hold(it -> it.body() instanceof Reply r && r.hasAddInstructions());
    var send = SendToJobRequest.newBuilder().setJob("card");
    send.addInstructionsBuilder().setKey("once").setBody(ByteString.copyFromUtf8("once"));
    var replies = new ArrayList<Reply>();
    z1.call(
        Call.CLIENT,
        new Caller("z1", Caller.Role.OPERATOR, "ada"),
        Request.newBuilder().setSendToJob(send).build(),
        replies::add);
    until(() -> !lost.packets().isEmpty());
    z1.operator.retire("card").await();

    lost.remove();

    until(() -> !replies.isEmpty());
    assertThat(replies.getFirst().getRefusal().getCode()).isEqualTo(Refusal.Code.DEADLINE_EXCEEDED);
  }

  private String problemOfCard() {
    return z1.operator.lookAt("card").await().getGetJob().getProblem();
  }

  private void createCard() {
    world.sinks.getFirst().setUpOffsiteLog();
    world.sinks.getFirst().replaceLeader();
    z1.operator.createLive("card", "eu", 1000).await();
    awaitPayment("card");
  }

  @Test
  void anInstructionThatWaitedForTheSinkIsNotAccepted() {
    createCard();
    cutZ1FromTheSink();
    Network.Tap sent =
        network.record(it -> it.body() instanceof Request r && r.hasAddInstructions());
    giveUpAfterAWhile(z1.operator.live().send("card", List.of("late")));

    healAndWait();

    assertThat(sent.packets()).isEmpty();
    Reply next = z1.operator.live().send("card", List.of("timely")).await();
    assertThat(next.getSendToJob().getAccepted(0).getNumber()).isEqualTo(1);
  }

  @Test
  void aMoveThatWaitedForItsDestinationDoesNotBeginButMayBeRepeated() {
    network.cut("z1", "z2");
    seconds(5);
    Call move = z1.operator.move(JOB, "z2");
    giveUpAfterAWhile(move);

    healAndWait();

    assertThat(count(RecordType.SEAL)).isZero();
    assertThat(move.again().outcome()).isEqualTo(DONE);
  }

  @Test
  void repeatsWithShortTimeoutsDoNotStartAMovesPatienceAgain() {
    world.timeoutOfCopiesMs = 500;
    network.cut("z1", "z2");
    seconds(5);

    Call move = z1.operator.move(JOB, 1, "z2", 10_000);

    within(12_000, move::isAnswered);
    assertThat(move.outcome()).isEqualTo(GAVE_UP);
  }

  @Test
  void changesThatWaitedForARestartedZoneToHearFromTheSinkAreDropped() {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    z1.restore(z1.backUp());
    z1.elect();
    seconds(1);
    Call policy = z1.operator.setPolicy(Policy.newBuilder().setLeave("false"));
    Call retire = z1.operator.retire(JOB);
    seconds(1);
    assertThat(List.of(policy, retire)).noneMatch(Call::isAnswered);
    List.of(policy, retire).forEach(Call::giveUp);

    healAndWait();

    assertThat(holds(z1)).isTrue();
    assertThat(z1.view().policy().getLeave()).isEmpty();
  }

  @Test
  void aDrainThatWaitedForItsZonesQuorumDoesNotStart() {
    z1.setQuorumDelay(4000);
    giveUpAfterAWhile(z1.operator.drain(DrainPlan.newBuilder().setId("night")));
    z1.setQuorumDelay(1);

    seconds(20);

    assertThat(z1.view().drains()).isEmpty();
  }
}

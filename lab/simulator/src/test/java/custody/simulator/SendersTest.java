package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.GetHeadsRequest;
import custody.api.Head;
import custody.api.Mark;
import custody.api.MoveReply;
import custody.api.PreviewTakeoverRequest;
import custody.api.QueryJobRequest;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobRequest;
import custody.api.SenderGrant;
import custody.api.SenderGrants;
import custody.api.SetSenderRequest;
import custody.api.SinkJob;
import custody.api.ZoneInfo;
import custody.core.Access;
import custody.core.Refused;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** J6: what a sender may reach, and that no move locks it out. */
class SendersTest extends Script {
  private static final String LIVE = "live";
  private static final Caller GATEWAY = new Caller("z2", Caller.Role.SENDER, "gateway");
  private static final SenderGrant EU =
      SenderGrants.of("z2", "gateway", "", Map.of("region", "eu"));

  private final SimulatedSink sink = world.sinks.getFirst();

  SendersTest() {
    sink.setUpOffsiteLog();
  }

  @BeforeEach
  void createALiveJob() {
    seconds(3);
    z1.operator.createLive(LIVE, "eu", 3_600_000).await();
    until(() -> world.books.steps(LIVE) == 1);
  }

  @Test
  void aGrantMustMatchTheIssuerTheNameTheKindAndTheLabels() {
    allow(z1, EU.toBuilder().setIssuer("z3").build());
    allow(z1, EU.toBuilder().setName("other").build());
    allow(z1, EU.toBuilder().setKind("other").build());
    allow(z1, EU.toBuilder().putLabels("desk", "fx").build());
    allow(z2, EU);
    assertDenied(send(z1, "a").await());
    assertDenied(query(z1).await());

    allow(z1, EU.toBuilder().clearName().build());

    assertThat(send(z1, "a").await().getSendToJob().getAcceptedCount()).isOne();
    assertThat(query(z1).await().getQueryJob().hasAnswer()).isTrue();
  }

  @Test
  void aGrantOutlastsAnElectionAndEndsWithItsWithdrawal() {
    allow(z1, EU);
    z1.replaceLeader();
    seconds(3);
    assertThat(send(z1, "a").await().getSendToJob().getAcceptedCount()).isOne();

    withdraw();

    assertDenied(send(z1, "b").await());
  }

  @Test
  void anInstructionThatWaitsInTheZoneEndsWithItsSendersWithdrawal() {
    allow(z1, EU);
    network.cut("z1", SINK);
    seconds(4);
    Call waiting = send(z1, "stolen");
    seconds(1);

    withdraw();
    network.heal();

    assertDenied(waiting.await());
    seconds(5);
    assertThat(world.books.live(LIVE).consumed()).isZero();
  }

  @Test
  void oneThatMayHaveReachedTheSinkIsNotCalledDenied() {
    allow(z1, EU);
    network.cut("z1", SINK);
    var replies = new ArrayList<Reply>();
    z1.call(Call.CLIENT, GATEWAY, sending("begun").build(), replies::add);
    seconds(4);

    withdraw();
    network.heal();

    until(() -> !replies.isEmpty());
    assertThat(replies.getFirst().getRefusal().getCode()).isEqualTo(Refusal.Code.DEADLINE_EXCEEDED);
  }

  @Test
  void aRestoreBringsNoSenderBackEvenOnceTheZoneIsRecovered() {
    allow(z1, EU);
    SimulatedSite.Backup backup = z1.backUp();
    withdraw();
    seconds(5);

    network.cut("z1", SINK);
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    z1.restore(backup);
    Call beforeItKnows = send(z1, "a");
    seconds(5);
    network.heal();
    until(() -> z1.view().hasLoggedRestore());
    assertThat(beforeItKnows.await().hasRefusal()).isTrue();
    assertThat(send(z1, "b").await().getRefusal().getMessage()).contains("honours no sender");
    assertThat(query(z1).await().getRefusal().getMessage()).contains("honours no sender");

    worker(z1).kill();
    z1.addWorker();
    seconds(3);
    z1.operator.recover();
    until(() -> !z1.view().recovery().getSearching());
    assertDenied(send(z1, "c").await());
    assertThat(world.books.live(LIVE).consumed()).isZero();

    allow(z1, EU);
    until(() -> z1.view().unconfirmedRecords(LIVE) == 0);
    assertThat(send(z1, "d").await().getSendToJob().getAcceptedCount()).isOne();
  }

  @Test
  void aZoneThatHasNotComparedSinceItsColdStartHonoursNoSenderYet() {
    allow(z1, EU);
    network.cut("z1", SINK);
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    z1.restore(z1.backUp());

    assertThat(query(z1).await().getRefusal().getMessage()).contains("has not heard from the sink");
  }

  @Test
  void aZoneSaysWhoHasYetToHearOfItsLastChange() {
    z1.operator.setStandbys(0, "z3").await();
    allow(z1, EU);
    seconds(3);
    world.sites().forEach(site -> network.cut("z1", site.name));

    withdraw();
    seconds(3);

    ZoneInfo cutOff = z1.operator.getZone().await().getGetZone();
    assertThat(cutOff.getShardsBehindList()).containsExactly(SINK);
    assertThat(cutOff.getStandbysBehindList()).containsExactly("z3");
    network.heal();
    seconds(3);
    ZoneInfo healed = z1.operator.getZone().await().getGetZone();
    assertThat(healed.getShardsBehindList()).isEmpty();
    assertThat(healed.getStandbysBehindList()).isEmpty();
  }

  private void withdraw() {
    var withdrawal = SetSenderRequest.newBuilder().setGrant(EU).setWithdraw(true);
    z1.operator.call(Request.newBuilder().setSetSender(withdrawal)).await();
  }

  @Test
  void aZoneThatLacksTheJobSendsTheCallerOnWhateverItsGrants() {
    assertThat(send(z3, "a").await().hasSendToJob()).isTrue();
    assertThat(query(z3).await().getQueryJob().hasAnswer()).isFalse();
    assertThat(world.books.live(LIVE).consumed()).isZero();
  }

  @Test
  void oneSendersFloodIsTurnedAwayAndHoldsUpNoOther() {
    allow(z1, EU);
    var stranger = new Caller("z3", Caller.Role.SENDER, "flood");
    var big = SendToJobRequest.newBuilder().setJob(LIVE);
    big.addInstructionsBuilder().setKey("k").setBody(ByteString.copyFrom(new byte[1 << 20]));
    Request request = Request.newBuilder().setSendToJob(big).build();

    List<Call> flood =
        Stream.generate(() -> new Call(world, z1, stranger, request)).limit(200).toList();

    assertThat(send(z1, "a").await().getSendToJob().getAcceptedCount()).isOne();
    assertThat(flood)
        .map(it -> it.await().getRefusal().getCode())
        .containsOnly(Refusal.Code.PERMISSION_DENIED, Refusal.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void aSenderIsDeniedEveryOtherCall() {
    allow(z1, EU.toBuilder().clearLabels().build());
    var open =
        EnumSet.of(
            Request.CallCase.SEND_TO_JOB,
            Request.CallCase.QUERY_JOB,
            Request.CallCase.GET_HEADS,
            Request.CallCase.GET_SITES,
            Request.CallCase.CALL_NOT_SET);
    for (Request.CallCase call : EnumSet.complementOf(open)) {
      for (String site : List.of("z1", "z2", SINK)) {
        for (String issuer : List.of("z2", SINK)) {
          assertThatThrownBy(
                  () -> Access.check(site, new Caller(issuer, Caller.Role.SENDER, "gateway"), call),
                  "%s at %s",
                  call,
                  site)
              .isInstanceOf(Refused.class);
        }
      }
    }
  }

  @Test
  void theSinkTellsASenderOnlyWhereAJobIs() {
    var heads = GetHeadsRequest.newBuilder().addJobs(LIVE);

    SinkJob shown =
        call(sink, Request.newBuilder().setGetHeads(heads)).await().getGetHeads().getJobs(0);

    assertThat(shown)
        .isEqualTo(
            SinkJob.newBuilder()
                .setJob(LIVE)
                .setReservedBy("z1")
                .setHead(Head.newBuilder().setType(RecordType.CREATE).setZone("z1"))
                .build());
    assertDenied(
        call(sink, Request.newBuilder().setGetHeads(heads.clone().putStateSteps(LIVE, 1))).await());
    assertDenied(
        call(
                sink,
                Request.newBuilder().setGetHeads(heads).setMark(Mark.newBuilder().setPosition(1)))
            .await());
  }

  @Test
  void aJobGoesOnlyWhereItsSendersAreHonoured() {
    String other = createJobs(z1, "us", 1, 60_000).getFirst();
    allow(z1, EU);
    MoveReply refused = z1.operator.move(LIVE, "z2").await().getMove();
    assertThat(refused.getOutcome()).isEqualTo(MoveReply.Outcome.FORBIDDEN);
    assertThat(refused.getDetail()).contains("`custody sender allow z2/gateway`");
    assertThat(z1.operator.move(other, "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);

    allow(z3, EU.toBuilder().clearName().clearLabels().build());
    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getLeft()).isZero();
    assertThat(List.of(LIVE, JOB)).allMatch(z3.view()::holds);
    assertThat(send(z3, "a").await().getSendToJob().getAcceptedCount()).isOne();
  }

  @Test
  void aStandbyThatWouldLockASenderOutIsNamed() {
    allow(z1, EU);
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    var preview = PreviewTakeoverRequest.newBuilder().addHeads(z1.view().head(LIVE));
    assertThat(
            z3.operator
                .call(Request.newBuilder().setPreviewTakeover(preview))
                .await()
                .getPreviewTakeover()
                .getJobs(0)
                .getLocksOut())
        .isEqualTo("z2/gateway");
    assertThat(lockedOutByStandby()).isEqualTo("z2/gateway");

    allow(z3, EU);
    seconds(2);

    assertThat(lockedOutByStandby()).isEmpty();
  }

  private String lockedOutByStandby() {
    return z1.operator.getZone().await().getGetZone().getProtection().getStandbys(0).getLocksOut();
  }

  private static void allow(SimulatedZone zone, SenderGrant grant) {
    Reply reply =
        zone.operator
            .call(Request.newBuilder().setSetSender(SetSenderRequest.newBuilder().setGrant(grant)))
            .await();
    assertThat(reply.getSetSender().getChanged()).isTrue();
  }

  private static void assertDenied(Reply reply) {
    assertThat(reply.getRefusal().getCode()).isEqualTo(Refusal.Code.PERMISSION_DENIED);
  }

  private Call send(SimulatedZone zone, String key) {
    return call(zone, sending(key));
  }

  private static Request.Builder sending(String key) {
    var send = SendToJobRequest.newBuilder().setJob(LIVE);
    send.addInstructionsBuilder().setKey(key).setBody(ByteString.copyFromUtf8(key));
    return Request.newBuilder().setSendToJob(send);
  }

  private Call query(SimulatedZone zone) {
    return call(
        zone,
        Request.newBuilder()
            .setQueryJob(QueryJobRequest.newBuilder().setJob(LIVE).setQuestion("hash ")));
  }

  private Call call(SimulatedSite<?> site, Request.Builder request) {
    return new Call(world, site, GATEWAY, request.build());
  }
}

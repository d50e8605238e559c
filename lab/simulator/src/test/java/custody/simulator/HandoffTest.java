package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.FORBIDDEN;
import static custody.api.MoveReply.Outcome.RETURNED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.CreateJobReply;
import custody.api.Envelopes;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Written;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Moves on healthy links, and the races between envelopes, reclaims, verdicts and fences. */
class HandoffTest extends Script {
  @Test
  void aMoveTakesOneRoundTrip() {
    for (SimulatedSite<?> site : world.sites()) {
      world.zones().forEach(zone -> network.setRoundTrip(site.name, zone.name, 340));
    }
    network.setRoundTrip(Call.CLIENT, "z1", 0);
    seconds(3);

    Call move = z1.operator.move(JOB, "z2");

    within(340 + 25, move::isAnswered);
    assertThat(move.outcome()).isEqualTo(DONE);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ADMIT");
    assertPaysIn(z2);
  }

  @Test
  void onceDoneIsHeardAWriteWithTheOldEpochIsRejected() {
    Network.Tap writes =
        network.hold(packet ->
            packet.body() instanceof Request request && request.getWrite().getWritesCount() > 0);
    awaitPacket(writes);
    moveAndWait(z1, z2);
    writes.remove();
    Network.Tap replies =
        network.record(packet ->
            packet.goes(SINK, "z1")
                && packet.body() instanceof Reply reply
                && reply.getWrite().getResultsCount() > 0);

    writes.deliver();

    awaitPacket(replies);
    assertThat(((Reply) replies.packets().getFirst().body()).getWrite().getResults(0).getResult())
        .isEqualTo(Written.Result.STALE);
  }

  @Test
  void aPaymentThatLandedUnconfirmedAtTheSealIsNotRepeated() {
    var _ =
        network.hold(packet ->
            packet.goes(SINK, "z1")
                && packet.body() instanceof Reply reply
                && reply.getWrite().getResultsCount() > 0);
    awaitPayment(JOB);
    long paid = world.books.steps(JOB);

    moveAndWait(z1, z2);

    assertThat(world.lineages.fromSeal(JOB, 1).getFirst().getStep()).isEqualTo(paid - 1);
    assertPaysIn(z2);
  }

  @Test
  void aRefusalByTheReceiversPolicyEndsInAbortAndReturn() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();

    envelopes.deliver();

    assertThat(move.outcome()).isEqualTo(RETURNED);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ABORT, z1 RETURN");
    assertThat(world.lineages.of(JOB).get(2).getPolicyVersion()).isEqualTo(1);
    assertPaysIn(z1);
  }

  @Test
  void stateNeverTravelsToAZoneKnownToRefuseIt() {
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    seconds(2);

    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(FORBIDDEN);
    assertThat(lineage()).isEqualTo("z1 CREATE");
  }

  @Test
  void oneIdCreatedInTwoZonesAtOnceGivesOneJob() {
    List<Call> creates =
        List.of(z2.operator.create("twin", "eu"), z3.operator.create("twin", "eu"));

    List<CreateJobReply> replies =
        creates.stream().map(call -> call.await().getCreateJob()).toList();

    assertThat(replies)
        .extracting(CreateJobReply::getCreated)
        .containsExactlyInAnyOrder(true, false);
    assertThat(replies)
        .extracting(CreateJobReply::getZone)
        .containsOnly(world.lineages.of("twin").getFirst().getZone());
  }

  @Test
  void aRetryGetsTheFirstOutcomeEvenOnceTheJobIsBack() {
    Call move = z1.operator.move(JOB, "z2");
    Reply first = move.await();
    moveAndWait(z2, z1);
    z1.replaceLeader();

    assertThat(move.again().outcome()).isEqualTo(first.getMove().getOutcome()).isEqualTo(DONE);
    assertThat(holds(z1)).isTrue();
  }

  @Test
  void ofTwoMovesOfOneEpochOnlyOneSeals() {
    List<Call> moves = List.of(z1.operator.move(JOB, "z2"), z1.operator.move(JOB, "z3"));

    assertThat(moves).extracting(Call::outcome).containsOnlyOnce(DONE);
    assertThat(world.lineages.of(JOB)).hasSize(3);
  }

  @Test
  void aReclaimThatOvertakesItsEnvelopeWins() {
    Network.Tap envelopes = network.hold(packet -> packet.isEnvelope() && !packet.isReclaim());
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    z1.operator.abort(JOB);
    assertThat(move.outcome()).isEqualTo(RETURNED);

    envelopes.deliver();

    seconds(2);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ABORT, z1 RETURN");
  }

  @Test
  void aReclaimAfterTheAdmitChangesNothing() {
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(verdicts);
    Network.Tap reclaims = network.record(Packet::isReclaim);
    z1.operator.abort(JOB);
    awaitPacket(reclaims);

    verdicts.remove();

    assertThat(move.outcome()).isEqualTo(DONE);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ADMIT");
  }

  @Test
  void noTimeoutBringsASealedJobBack() {
    var _ = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> !holds(z1));
    seconds(1);
    requireNonNull(z1.leader()).jumpClocks(86_400_000, 86_400_000);

    assertPaysNothingFor(120);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL");
    assertThat(move.isAnswered()).isFalse();
  }

  @Test
  void aJobComesHomeThroughAThirdZoneBeforeTheVerdictOnItsDeparture() {
    Network.Tap verdicts = network.hold(packet -> packet.goes("z2", "z1") && packet.isVerdict());
    Call away = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    moveAndWait(z2, z3);
    moveAndWait(z3, z1);
    assertPaysIn(z1);
    assertThat(away.isAnswered()).isFalse();

    verdicts.deliver();

    assertThat(away.outcome()).isEqualTo(DONE);
    assertPaysIn(z1);
  }

  @Test
  void aJobThatFinishesIsRetiredAndItsIdIsNeverUsedAgain() {
    z2.operator.create("short", "eu", 100, 3).await();
    until(() -> z2.view().hasRetired("short"));

    assertThat(world.books.steps("short")).isEqualTo(3);
    assertThat(z2.operator.create("short", "eu").await().getCreateJob().getCreated()).isFalse();
    assertThat(z3.operator.create("short", "eu").await().getCreateJob().getCreated()).isFalse();
  }

  @Test
  void theEnvelopeIsAsSmallAfterManyHopsAsAfterOne() {
    Network.Tap envelopes = network.record(Packet::isEnvelope);
    for (int i = 0; i < 100; i++) {
      moveAndWait(z1, z2);
      assertPaysIn(z2);
      moveAndWait(z2, z1);
      assertPaysIn(z1);
    }

    assertThat(envelopes.packets())
        .hasSize(200)
        .allSatisfy(packet -> {
          Envelopes sent = ((PeerCall) packet.body()).getEnvelopes();
          assertThat(sent.getSeals().getRecordsCount()).isOne();
          assertThat(sent.getUnconfirmedList()).isEmpty();
        });
  }
}

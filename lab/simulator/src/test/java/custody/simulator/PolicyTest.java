package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.Advert;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.GetDrainReply;
import custody.api.Limits;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.Parcel;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.Pong;
import custody.api.PreviewDrainRequest;
import custody.api.Refusal;
import custody.api.Request;
import custody.api.SetPolicyRequest;
import custody.core.log.Command;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules that change under a move, and rules that are broken. The job's region is "eu". */
class PolicyTest extends Script {
  private static final String ONLY_US = "labels.region == 'us'";
  private static final String OVERSIZED = "kind.matches('((a{1000}){1000}){1000}')";

  @Test
  void aStateThatTheSenderWronglyThoughtWelcomeStaysOutOfTheLog() {
    holdAdvertsOfZ2();
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US)).await();

    MoveReply reply = z1.operator.move(JOB, "z2").await().getMove();

    assertThat(reply.getOutcome()).isEqualTo(Outcome.RETURNED);
    assertThat(reply.getDetail()).isEqualTo("forbidden by the enter rule of z2's policy 1");
    assertThat(parcelsLoggedBy(z2)).isNotEmpty().noneMatch(Parcel::hasState);
  }

  /** The biggest state would enter the log in pieces. */
  @ParameterizedTest
  @ValueSource(ints = {PayingJob.SMALL, 200 << 10, Limits.STATE_BYTES})
  void aStateSentBeforeTheRuleWasHeardIsNeitherLoggedNorStoredNorKeptInMemory(int bytes)
      throws InvalidProtocolBufferException {
    z1.operator.create("early", "eu", 20_000, PayingJob.FOR_EVER, bytes).await();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move("early", "z2");
    awaitPacket(envelopes);
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US)).await();

    WeakReference<ByteString> arrived = deliverCopy(envelopes.packets().getFirst());
    until(() -> z2.view().judgedEpoch("early") == 1);
    seconds(1);
    System.gc();
    assertThat(arrived.get()).isNull();
    envelopes.deliver();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertThat(commandsLoggedBy(z2).map(Command::toByteString)).noneMatch(PayingJob::hasStateIn);
    assertThat(z2.store().rows().values()).noneMatch(PayingJob::hasStateIn);
  }

  /** Returns the state in the copy, which only z2 has. */
  private WeakReference<ByteString> deliverCopy(Packet envelope)
      throws InvalidProtocolBufferException {
    PeerCall copy = PeerCall.parseFrom(envelope.body().toByteArray());
    ByteString state = copy.getEnvelopes().getParcels(0).getState();
    assertThat(PayingJob.hasStateIn(state)).isTrue();
    z2.hearCall("z1", copy);
    return new WeakReference<>(state);
  }

  @Test
  void aRefusedStateIsNotSealedThereAgainWhileTheRuleIsUnheard() {
    Network.Tap adverts = holdAdvertsOfZ2();
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US)).await();
    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(Outcome.RETURNED);
    Network.Tap envelopes = network.record(Packet::isEnvelope);

    Call again = z1.operator.move(JOB, "z2");
    seconds(2);
    adverts.remove();

    assertThat(again.outcome()).isEqualTo(Outcome.FORBIDDEN);
    assertThat(envelopes.packets()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobOnWhichTheRuleFailsIsNamedApartAndStays(boolean byPolicy) {
    z1.operator.create("abroad", "us").await();
    String rule = "labels.region != 'us' && labels.hold == 'yes'";
    var plan = DrainPlan.newBuilder().setId("night").setUnless(rule);
    var change = SetPolicyRequest.newBuilder().setPolicy(Policy.newBuilder().setStay(rule));

    DrainPreview preview =
        byPolicy
            ? z1.operator
                .call(Request.newBuilder().setSetPolicy(change.setDryRun(true)))
                .await()
                .getSetPolicy()
                .getPreview()
            : z1.operator
                .call(
                    Request.newBuilder()
                        .setPreviewDrain(PreviewDrainRequest.newBuilder().setPlan(plan)))
                .await()
                .getPreviewDrain();
    assertThat(preview.getMovableJobsList()).containsExactly("abroad");
    assertThat(List.of(preview.getMatching(), preview.getRuleFailed())).containsExactly(1L, 1L);

    (byPolicy ? z1.operator.setPolicy(change.getPolicyBuilder()) : z1.operator.drain(plan)).await();
    GetDrainReply ended = awaitEnd(z1, byPolicy ? "policy-1" : "night");
    seconds(5);
    assertThat(List.of(ended.getDrain().getMoved(), ended.getDrain().getRuleFailed()))
        .containsExactly(1L, 1L);
    assertThat(ended.getLeftJobsList())
        .isEqualTo(preview.getRuleFailedJobsList())
        .singleElement()
        .matches(left -> left.getJob().equals(JOB) && left.getReason().contains("hold"));
    assertThat(lineage()).isEqualTo("z1 CREATE");
  }

  /** The simulated zone fails any entry that holds a state which its policy then refuses. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 150, 250, 350})
  void anEnvelopeThatArrivesWhileTheRuleIsBeingLoggedIsJudgedByIt(int afterMs) {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    z2.setQuorumDelay(100);
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US));
    world.time.runFor(20 + afterMs);
    envelopes.deliver();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertThat(parcelsLoggedBy(z2)).isNotEmpty().noneMatch(Parcel::hasState);
  }

  @Test
  void aLostEnvelopeIsResentWithoutItsStateOnceTheSenderHasHeardTheRule() {
    Network.Tap lost = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(lost);
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US)).await();
    until(() -> z1.view().advertOf("z2").getPolicy().getVersion() == 1);
    Network.Tap resent = network.record(Packet::isEnvelope);
    lost.remove();

    assertThat(move.await().getMove().getDetail()).contains("enter rule");
    assertThat(resent.packets()).isNotEmpty().allMatch(Packet::isReclaim);
  }

  @Test
  void aSealThatANewRuleOvertakesIsDecidedAgain() {
    z1.setQuorumDelay(100);
    z1.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z2'"));
    world.time.runFor(250);

    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(Outcome.FORBIDDEN);
    assertThat(lineage()).isEqualTo("z1 CREATE");
    assertThat(commandsLoggedBy(z1)).anyMatch(Command::hasSeal);
  }

  @ParameterizedTest
  @ValueSource(strings = {"eu", "us"})
  void aCreateThatANewRuleOvertakesIsDecidedAgain(String region) {
    network.setRoundTrip("z2", SINK, 400);
    Call create = z2.operator.create("new", region);
    world.time.runFor(100);
    z2.operator.setPolicy(Policy.newBuilder().setStay(ONLY_US)).await();

    if (region.equals("us")) {
      assertThat(create.await().getCreateJob().getCreated()).isTrue();
      assertThat(world.lineages.of("new").getFirst().getPolicyVersion()).isEqualTo(1);
    } else {
      assertThat(create.await().getRefusal().getMessage()).contains("stay rule");
    }
  }

  @Test
  void aPeersOversizedRuleOnlyKeepsJobsFromThatPeer() {
    Advert advert = z2.view().advert();
    var worse =
        advert.toBuilder()
            .setVersion(advert.getVersion() + 1)
            .setPolicy(Policy.newBuilder().setVersion(1).setEnter(OVERSIZED));
    z1.hearAnswer(
        "z2", PeerAnswer.newBuilder().setPong(Pong.newBuilder().setAdvert(worse)).build());
    until(() -> z1.view().advertOf("z2").getPolicy().getVersion() == 1);

    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(Outcome.FORBIDDEN);
    moveAndWait(z1, z3);
  }

  @Test
  void aRequestWithABrokenRuleOrNoPolicyLeavesTheRulesAlone() {
    z1.operator.setPolicy(Policy.newBuilder().setLeave(ONLY_US)).await();
    var onlyPace = SetPolicyRequest.newBuilder().setEvictPerMinute(600);

    assertThat(
            Stream.of(
                z1.operator.call(Request.newBuilder().setSetPolicy(onlyPace)),
                z1.operator.setPolicy(Policy.newBuilder().setStay(OVERSIZED))))
        .allMatch(call -> call.await().getRefusal().getCode() == Refusal.Code.INVALID_ARGUMENT);
    assertThat(z1.view().policy().getLeave()).isEqualTo(ONLY_US);
  }

  private Network.Tap holdAdvertsOfZ2() {
    return network.hold(packet ->
        packet.goes("z2", "z1")
            && packet.body() instanceof PeerAnswer answer
            && answer.getPong().hasAdvert());
  }

  private static Stream<Command> commandsLoggedBy(SimulatedZone zone) {
    return zone.backUp().log().stream().flatMap(entry -> entry.getCommandsList().stream());
  }

  private static Stream<Parcel> parcelsLoggedBy(SimulatedZone zone) {
    return commandsLoggedBy(zone)
        .flatMap(command -> command.getReceive().getEnvelopes().getParcelsList().stream());
  }
}

package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.MoveReply.Outcome;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.RecordType;
import custody.api.RecoveryClaim;
import custody.api.Request;
import custody.lineage.HashedRecord;
import custody.lineage.RecoveryClaims;
import custody.lineage.Succession;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Z2: a thief has z2's retired keys and a replica's data, and z3 helps it. */
final class RetiredKeysTest extends Script {
  private final Forger thief = new Forger("z2", z2.keys);

  @BeforeEach
  void retireTheKeys() {
    world.lineages.expectForks();
    z2.operator.rotateKeys().await();
    seconds(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"z1", "z3"})
  void itForgesNoVerdictOnAnotherZonesMove(String allegedSender) {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    seconds(2);

    show(thief.after(z1.view().head(JOB), RecordType.ADMIT).setPeer(allegedSender));

    assertThat(requireNonNull(world.books.head(JOB)).getType()).isEqualTo(RecordType.SEAL);
    envelopes.deliver();
    seconds(15);
    assertThat(count(RecordType.ADMIT) + count(RecordType.ABORT)).isZero();
    z2.operator.recover();
    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
  }

  @Test
  void itTakesNoJobThatTheZoneHolds() {
    moveAndWait(z1, z2);
    Head held = z2.view().head(JOB);

    show(sealToZ3(held).setJob("decoy"), sealToZ3(held));

    assertPaysIn(z2);
  }

  @Test
  void norOneWhoseRetireTheSinkLacks() {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Head held = z2.view().head(JOB);
    var _ = network.hold(Packet::isAdvance);
    z2.operator.retire(JOB);
    until(() -> !holds(z2));

    assertIsNotSigned(sealToZ3(held));
  }

  @Test
  void norOneWhoseAbortTheZoneHasYetToHear() {
    moveAndWait(z1, z2);
    var _ = network.hold(it -> it.isVerdict() || (it.isEnvelope() && !it.isReclaim()));
    z2.operator.move(JOB, "z1");
    until(() -> z2.view().isUnsettled(JOB));
    z2.operator.abort(JOB);
    seconds(3);
    CustodyRecord abort = requireNonNull(world.books.head(JOB));
    assertThat(abort.getType()).isEqualTo(RecordType.ABORT);
    Head aborted = Succession.headAfter(z2.view().head(JOB), HashedRecord.of(abort));

    assertIsNotSigned(thief.after(aborted, RecordType.RETURN).setPeer("z1"));
  }

  @Test
  void aReplicasTlsKeyIsNoSecondZone() {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Head held = z2.view().head(JOB);
    CustodyRecord.Builder seal = sealToZ3(held);
    Head sealed = Succession.headAfter(held, HashedRecord.of(seal.build()));
    claimThatZ2IsBeingRecovered();

    bring(z2, thief.certify(seal, thief.after(sealed, RecordType.ADMIT).setPeer("z2")));

    assertThat(requireNonNull(world.books.head(JOB)).getType()).isEqualTo(RecordType.ADMIT);
    network.heal();
    assertPaysIn(z2);
  }

  @Test
  void norDoesItPutTheZoneInRecovery() {
    assertRetiredKeysDoNotCountAfter(this::claimThatZ2IsBeingRecovered);
  }

  /** The thief has roster 1, and has one key of roster 2. */
  @ParameterizedTest
  @CsvSource({"1, 0, 1", "2, 0, 0"})
  void norDoesAClaimUnderRetiredKeysOrByOneReplica(long roster, int signer, int other) {
    assertRetiredKeysDoNotCountAfter(() -> {
      List<ByteString> challenge = List.of(claimThatZ2IsBeingRecovered().getRecoveryChallenge());
      var claim = RecoveryClaim.newBuilder().addAllChallenges(challenge);
      for (int replica : List.of(signer, other)) {
        claim
            .addSignaturesBuilder()
            .setKeyIndex(replica)
            .setSignature(RecoveryClaims.sign(z2.keys.signer(roster, replica), "z2", challenge));
      }
      callAs(z2, AdvanceRequest.newBuilder().setRestored(true).setRecoveryClaim(claim));
    });
  }

  @Test
  void norDoesTheTrueClaimOfARecoveryThatHasEnded() {
    Network.Tap claims =
        network.record(
            it -> it.body() instanceof Request call && call.getAdvance().hasRecoveryClaim());
    z2.operator.recover();
    until(() -> !z2.view().recovery().getSearching());
    seconds(2);
    RecoveryClaim old =
        ((Request) claims.packets().getLast().body()).getAdvance().getRecoveryClaim();

    assertRetiredKeysDoNotCountAfter(() -> {
      claimThatZ2IsBeingRecovered();
      callAs(z2, AdvanceRequest.newBuilder().setRestored(true).setRecoveryClaim(old));
    });
  }

  private void assertRetiredKeysDoNotCountAfter(Runnable claim) {
    var _ = network.hold(packet -> packet.isAdvance() && packet.from().equals("z2"));
    Network.Tap verdicts = network.record(Packet::isVerdict);
    moveAndWait(z1, z2);
    claim.run();

    // The record is a true one, so that the run can settle. Only retired keys certify it.
    Bundle admit = ((PeerAnswer) verdicts.packets().getFirst().body()).getVerdicts();
    bring(z1, thief.certify(HashedRecord.parse(admit.getRecords(0)).record().toBuilder()));

    RecordType head = requireNonNull(world.books.head(JOB)).getType();
    assertThat(head).as("the sink's head").isEqualTo(RecordType.SEAL);
  }

  /** The true leader would take the claim back, so it is cut off. */
  @CanIgnoreReturnValue
  private AdvanceReply claimThatZ2IsBeingRecovered() {
    network.cut("z2", SINK);
    seconds(1);
    return callAs(z2, AdvanceRequest.newBuilder().setRestored(true));
  }

  private void bring(SimulatedZone zone, Bundle forged) {
    callAs(zone, AdvanceRequest.newBuilder().addBundles(forged).addOtherRosters(z2.foundingRoster));
  }

  @CanIgnoreReturnValue
  private AdvanceReply callAs(SimulatedZone zone, AdvanceRequest.Builder advance) {
    advance.setZone(zone.name).setRoster(zone.view().roster().note());
    var replica = new Caller(zone.name, Caller.Role.PEER, "1");
    Request request = Request.newBuilder().setAdvance(advance).build();
    var reply = new Call(world, world.sinks.getFirst(), replica, request).await();
    assertThat(reply.hasAdvance()).isTrue();
    return reply.getAdvance();
  }

  private CustodyRecord.Builder sealToZ3(Head head) {
    return thief.seal(head, "z3", ByteString.EMPTY);
  }

  private void assertIsNotSigned(CustodyRecord.Builder draft) {
    long size = z2.view().treeSize();
    show(draft);
    assertThat(z2.view().isRestored()).as("it believes the tag").isTrue();
    assertThat(z2.view().treeSize()).isEqualTo(size);
  }

  private void show(CustodyRecord.Builder... drafts) {
    Bundle.Builder forged = thief.certify(drafts).toBuilder();
    forged.getCertificateBuilder().setTag(z2.view().tag(forged.getCertificate()));
    z2.hearCall("z3", PeerCall.newBuilder().setLostRecords(forged).build());
    seconds(2);
    z2.hearCall("z3", PeerCall.newBuilder().setLostRecords(forged).build());
    seconds(2);
  }
}

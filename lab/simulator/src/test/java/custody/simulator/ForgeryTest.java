package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.Envelopes;
import custody.api.Parcel;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Evidence that was altered or made up changes nothing, where the true evidence then does. */
class ForgeryTest extends Script {
  private Envelopes sealAndHoldTheEnvelope() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    return ((PeerCall) envelopes.packets().getFirst().body()).getEnvelopes();
  }

  private void offer(SimulatedZone zone, Envelopes.Builder envelopes) {
    zone.hearCall("z1", PeerCall.newBuilder().setEnvelopes(envelopes).build());
    seconds(1);
  }

  @ParameterizedTest
  @EnumSource
  void anAlteredSealGetsNoVerdict(Tampering tampering) {
    Envelopes sent = sealAndHoldTheEnvelope();

    offer(z2, sent.toBuilder().setSeals(tampering.of(sent.getSeals())));
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL");

    offer(z2, sent.toBuilder());
    assertThat(holds(z2)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void anAlteredVerdictSettlesNothing(Tampering tampering) {
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(verdicts);
    PeerAnswer sent = (PeerAnswer) verdicts.packets().getFirst().body();

    z1.hearAnswer(
        "z2", PeerAnswer.newBuilder().setVerdicts(tampering.of(sent.getVerdicts())).build());
    seconds(1);
    assertThat(move.isAnswered()).isFalse();
    assertThat(z1.view().unsettledSeals()).hasSize(1);

    z1.hearAnswer("z2", sent);
    assertThat(move.outcome()).isEqualTo(DONE);
  }

  @ParameterizedTest
  @EnumSource
  void anAlteredSealEndsNoEpochAtTheSink(Tampering tampering) {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    Bundle seal = sealAndHoldTheEnvelope().getSeals();

    assertThat(advance(z1, tampering.of(seal)).getJobsList()).isEmpty();
    assertThat(world.books.endedEpoch(JOB)).isZero();

    assertThat(advance(z1, seal).getJobs(0).getEndedEpoch()).isOne();
  }

  @Test
  void aSwappedStateIsRefusedAndTheJobReturns() {
    Envelopes sent = sealAndHoldTheEnvelope();

    offer(z2, sent.toBuilder().setParcels(0, Parcel.newBuilder().setState(PayingJob.loot())));
    network.heal();

    assertPaysIn(z1);
    assertThat(world.lineages.of(JOB).get(2).getReason())
        .isEqualTo("the state does not match its seal");
  }

  @Test
  void onlyTheZoneThatASealNamesCanDecideIt() {
    Envelopes sent = sealAndHoldTheEnvelope();

    offer(z3, sent.toBuilder());
    z1.hearAnswer("z3", new Forger("z3", z3.keys).verdict(z1.view().head(JOB), RecordType.ABORT));
    seconds(1);

    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL");
  }

  @Test
  void aRosterThatTheZonesRootKeyDidNotSignCertifiesNothing() {
    ByteString state = PayingJob.loot();
    var stranger = new Forger("z1", new Keyring("z1", "stranger"));

    z2.hearCall("z1", stranger.envelope(stranger.seal(z1.view().head(JOB), "z2", state), state));

    seconds(1);
    assertThat(lineage()).isEqualTo("z1 CREATE");
  }

  @Test
  void aRetiredKeyCertifiesNothingNew() {
    z1.operator.rotateKeys().await();
    seconds(3);
    ByteString state = PayingJob.loot();
    var thief = new Forger("z1", z1.keys);
    CustodyRecord.Builder seal = thief.seal(z1.view().head(JOB), "z2", state);

    z2.hearCall("z1", thief.envelope(seal, state));

    assertThat(advance(z1, thief.certify(seal)).getJobsList()).isEmpty();
    seconds(1);
    assertThat(lineage()).isEqualTo("z1 CREATE");
    moveAndWait(z1, z2);
  }
}

package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.api.RecoveryClaim;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.WriteOffRequest;
import custody.lineage.HashedRecord;
import custody.lineage.RecoveryClaims;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Z5: when the sink takes z2's Admit under retired keys, of which z1 has the only copy. */
final class LastCopiesTest extends Script {
  private Bundle admit;
  private String presentRoster;

  @BeforeEach
  void sealToAZoneThatHasRetiredItsKeysAndFallsSilent() {
    world.lineages.expectForks();
    z2.operator.rotateKeys().await();
    seconds(3);
    presentRoster = z2.view().roster().note();
    var _ = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> head() == RecordType.SEAL);
    world.sites().forEach(site -> network.cut("z2", site.name));
    // A zone that has not caught up keeps a write-off from becoming final.
    world.sites().forEach(site -> network.cut("z3", site.name));
    seconds(1);
    var oldKeys = new Forger("z2", z2.keys);
    CustodyRecord.Builder record = oldKeys.after(z1.view().head(JOB), RecordType.ADMIT);
    world.lineages.onCommitted(HashedRecord.of(record.setPeer("z1").build()));
    admit = oldKeys.certify(record);
  }

  /** No zone knows of that Admit, so the job cannot settle. */
  @AfterEach
  @Override
  void settle() {
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  @Test
  void itCountsOnceItsZoneSaysUnderItsPresentKeysThatItIsRestored() {
    assertThat(bringAs("z1")).isEqualTo(RecordType.SEAL);
    sayRestored("z2", presentRoster);

    assertThat(bringAs("z3")).as("through a relay").isEqualTo(RecordType.SEAL);
    assertThat(bringAs("z1")).isEqualTo(RecordType.ADMIT);
  }

  @Test
  void butNotIfARelaySaysThatOrABackupWithTheRetiredKeys() {
    sayRestored("z3", presentRoster);
    assertThat(bringAs("z1")).isEqualTo(RecordType.SEAL);

    sayRestored("z2", z2.foundingRoster);
    assertThat(bringAs("z1")).isEqualTo(RecordType.SEAL);
  }

  @Test
  void itCountsOnceItsZoneIsDeclaredLost() {
    declareZ2Lost();

    assertThat(bringAs("z1")).isEqualTo(RecordType.ADMIT);
  }

  @Test
  void butNotIfThoseKeysAreRevoked() {
    var revoke = SetSiteRequest.newBuilder().setSite(z2.keys.revoking(1));
    call(SINK, Caller.Role.OPERATOR, Request.newBuilder().setSetSite(revoke));
    declareZ2Lost();

    assertThat(bringAs("z1")).isEqualTo(RecordType.SEAL);
  }

  @Test
  @StartsWithFormat(number = 6, sites = SINK)
  void norBeforeTheSinkIsFinalized() {
    sayRestored("z2", presentRoster);
    declareZ2Lost();

    assertThat(bringAs("z1")).isEqualTo(RecordType.SEAL);
  }

  private void sayRestored(String caller, String roster) {
    var probe = AdvanceRequest.newBuilder().setZone("z2").setRoster(roster).setRestored(true);
    // Otherwise the shard would log another roster, and not take the call for a probe.
    probe.setOwesEarlierRecords(true);
    Reply first = call(caller, Caller.Role.PEER, Request.newBuilder().setAdvance(probe));
    List<ByteString> challenge = List.of(first.getAdvance().getRecoveryChallenge());
    long version = roster.equals(presentRoster) ? 2 : 1;
    RecoveryClaim.Builder claim = probe.getRecoveryClaimBuilder().addAllChallenges(challenge);
    for (int replica = 0; replica < 2; replica++) {
      claim
          .addSignaturesBuilder()
          .setKeyIndex(replica)
          .setSignature(RecoveryClaims.sign(z2.keys.signer(version, replica), "z2", challenge));
    }
    call(caller, Caller.Role.PEER, Request.newBuilder().setAdvance(probe));
  }

  private void declareZ2Lost() {
    var writeOff = WriteOffRequest.newBuilder().setZone("z2").setForce(true).setNoWait(true);
    call(SINK, Caller.Role.OPERATOR, Request.newBuilder().setWriteOff(writeOff));
  }

  /** Returns the type of the sink's head after that. */
  private RecordType bringAs(String caller) {
    var advance =
        AdvanceRequest.newBuilder()
            .setZone("z1")
            .setRoster(z1.foundingRoster)
            .addBundles(admit)
            .addOtherRosters(z2.foundingRoster);
    call(caller, Caller.Role.PEER, Request.newBuilder().setAdvance(advance));
    return head();
  }

  @CanIgnoreReturnValue
  private Reply call(String site, Caller.Role role, Request.Builder request) {
    var call =
        new Call(world, world.sinks.getFirst(), new Caller(site, role, "1"), request.build());
    assertThat(call.await().getRefusal().getMessage()).isEmpty();
    return call.await();
  }

  private RecordType head() {
    return requireNonNull(world.books.head(JOB)).getType();
  }
}

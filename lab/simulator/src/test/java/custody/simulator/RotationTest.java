package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.MoveReply;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.WriteOffRequest;
import custody.lineage.HashedRecord;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R17: a rotation of a zone's signing keys stops no job. */
final class RotationTest extends Script {
  /** A stranded job never settles. */
  @AfterEach
  @Override
  void settle() {
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  @Test
  void aJobPaysThoughItLeftALostZoneUnderKeysThatTheSinkNeverHeardOf() {
    loseZ1AfterANewJobHasLeftUnderNewKeys();

    assertPays("new");
  }

  @Test
  void ifThoseKeysAreRevokedItIsStrandedAndNothingWaitsForIt() {
    var revoke = SetSiteRequest.newBuilder().setSite(z1.keys.revoking(2));
    callSink("z1", Request.newBuilder().setSetSite(revoke));

    loseZ1AfterANewJobHasLeftUnderNewKeys();

    until(() -> z2.view().countStranded() == 1 && z2.view().countUnconfirmed() == 0);
    assertThat(world.books.steps("new")).isZero();
  }

  private void loseZ1AfterANewJobHasLeftUnderNewKeys() {
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.create("new", "eu");
    awaitPacket(advances);
    cutOffTheSink();
    z1.operator.rotateKeys().await();
    z1.operator.move("new", "z2");
    until(() -> z2.view().holds("new"));
    network.heal();
    isolateZ1();

    var writeOff = WriteOffRequest.newBuilder().setZone("z1").setForce(true);
    callSink(SINK, Request.newBuilder().setWriteOff(writeOff));
  }

  @Test
  void aJobPaysThoughARestoredZoneForgotItsHopAndChangedKeys() {
    assertPaysAfterAForgottenHop(z2.operator::rotateKeys);
  }

  @Test
  void orHadNewKeysForcedOnIt() {
    assertPaysAfterAForgottenHop(z2.operator::forceNewKeys);
  }

  @Test
  void evenBeforeItCouldFindOutAndUnderAnotherLeader() {
    assertPaysAfterAForgottenHop(() -> {
      network.cut("z1", "z2");
      z2.operator.forceNewKeys().await();
      z2.replaceLeader();
    });
  }

  @Test
  void orWasASnapshotThatChangedThemBeforeItNoticed() {
    forgetAHop(z2::restoreUnnoticed, z2.operator::rotateKeys);

    assertPays(JOB);
    assertFindsOut(z2);
  }

  @Test
  void evenIfTheJobWentOnToAThirdZone() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    seconds(2);

    z2.restoreUnnoticed(backup);
    z2.operator.rotateKeys().await();
    seconds(5);
    advances.remove();

    assertPaysIn(z3);
    assertFindsOut(z2);
  }

  /** The receiver leaves such an Abort for its sender to bring. */
  @Test
  void orWasReturnedByAnAbortThatTheSnapshotForgot() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap envelopes = network.hold(it -> it.isEnvelope() && !it.isReclaim());
    Call move = z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.abort(JOB);
    until(() -> holds(z1));
    envelopes.remove();

    z2.restoreUnnoticed(backup);
    z2.operator.rotateKeys().await();
    seconds(5);
    advances.remove();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.RETURNED);
    assertPaysIn(z1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCopyIsLeftOfAJobWhoseIdTheSnapshotGaveBack(boolean goesOn) {
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false").setStay("false")).await();
    until(() -> !holds(z1) && z1.view().countUnconfirmed() == 0);
    seconds(2);
    SimulatedSite.Backup refusing = z1.backUp();
    z1.operator.setPolicy(Policy.newBuilder()).await();
    Network.Tap advances = network.hold(Packet::isAdvance);
    Call create = z1.operator.create("new", "eu");
    until(() -> z1.view().holds("new"));
    z1.operator.move("new", "z2");
    until(() -> z2.view().holds("new"));
    if (goesOn) {
      z2.operator.move("new", "z3");
      until(() -> z3.view().holds("new"));
    }
    z1.restoreUnnoticed(refusing);
    assertThat(create.await().hasRefusal()).isTrue();
    z1.operator.rotateKeys().await();
    seconds(5);
    advances.remove();

    z1.operator.recover();

    for (SimulatedZone zone : world.zones()) {
      until(() -> zone.view().countUnconfirmed() == 0 && !zone.view().disputes("new"));
      until(() -> !zone.view().hasStateOf("new"));
    }
    assertThat(z2.operator.create("new", "eu").await().getRefusal().getMessage())
        .contains("in another zone");
    if (!goesOn) {
      z3.operator.create("new", "eu").await();
      assertThat(z3.operator.move("new", "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
      awaitPayment("new");
    }
  }

  /** The zone's pings show it nothing, so only the lost records can. */
  @Test
  void aSnapshotWhoseOldKeysAreRevokedLearnsOfItsRestore() {
    forgetAHop(
        z2::restoreUnnoticed,
        () -> {
          z2.operator.rotateKeys().await();
          callSink("z2", Request.newBuilder().setSetSite(revokingFirstKeysOf(z2)));
        });

    until(() -> z2.view().hasLoggedRestore());
    long size = z2.view().treeSize();
    seconds(20);
    assertThat(z2.view().treeSize()).as("the restored zone's tree").isEqualTo(size);
  }

  private static SetSiteRequest revokingFirstKeysOf(SimulatedZone zone) {
    return SetSiteRequest.newBuilder().setSite(zone.keys.revoking(1)).build();
  }

  /** A thief of those keys could have made the same records, so only an operator can decide. */
  @Test
  void aHopUnderRevokedKeysCountsOnlyOnceTheRecoveryTrustsThem() {
    forgetAHopAndRevokeItsKeys();
    z2.operator.recover();

    assertPaysNothingFor(30);
    assertThat(z2.operator.getZone().await().getGetZone().getRecovery().getWaitingForList())
        .containsExactly("z1");

    z2.operator.beginRecoveryTrustingRevokedKeys().await();

    assertPaysIn(z1);
    until(() -> !z2.view().recovery().getSearching());
  }

  @Test
  void soDoesAnAdmitThatOnlyItsSenderHas() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap advances = network.hold(it -> it.isAdvance() && it.from().equals("z2"));
    moveAndWait(z1, z2);
    z2.restore(backup);
    until(() -> z2.view().hasLoggedRestore());
    revokeFirstKeysOfZ2();
    advances.remove();
    z2.operator.recover();
    seconds(20);
    assertThat(sinksHead().getType()).isEqualTo(RecordType.SEAL);

    z2.operator.beginRecoveryTrustingRevokedKeys().await();

    until(() -> !z2.view().recovery().getSearching());
    assertThat(z2.operator.retire(JOB).await().getRetireJob().getRetired()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatTrustEndsWithTheSearchOrWithARequestThatLacksIt(boolean endsSearch) {
    world.lineages.expectForks();
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.create("other", "eu").await();
    seconds(2);
    z2.restore(backup);
    until(() -> z2.view().hasLoggedRestore());
    revokeFirstKeysOfZ2();
    // The search waits for a silent zone.
    network.cut("z2", "z3");
    z2.operator.beginRecoveryTrustingRevokedKeys().await();
    seconds(10);
    if (endsSearch) {
      network.heal();
      until(() -> !z2.view().recovery().getSearching());
    }
    z2.operator.beginRecovery().await();
    network.cut("z2", "z3");
    seconds(5);
    var _ = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);

    bringAThiefsAdmit();

    assertThat(z2.view().recovery().getSearching()).isTrue();
    assertThat(sinksHead().getType()).isEqualTo(RecordType.SEAL);
  }

  private CustodyRecord sinksHead() {
    return requireNonNull(world.books.head(JOB));
  }

  private void bringAThiefsAdmit() {
    var advance =
        AdvanceRequest.newBuilder()
            .setZone("z1")
            .setRoster(z1.foundingRoster)
            .addOtherRosters(z2.foundingRoster)
            .addBundles(
                new Forger("z2", z2.keys)
                    .verdict(z1.view().head(JOB), RecordType.ADMIT)
                    .getVerdicts());
    var helper = new Caller("z1", Caller.Role.PEER, "1");
    new Call(
            world, world.sinks.getFirst(), helper, Request.newBuilder().setAdvance(advance).build())
        .await();
  }

  private void forgetAHopAndRevokeItsKeys() {
    forgetAHop(z2::restore, this::revokeFirstKeysOfZ2);
  }

  private void revokeFirstKeysOfZ2() {
    z2.operator.forceNewKeys().await();
    z2.operator.call(Request.newBuilder().setSetSite(revokingFirstKeysOf(z2))).await();
    callSink("z2", Request.newBuilder().setSetSite(revokingFirstKeysOf(z2)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatCameBackToTheSnapshotPays(boolean isRecoveredFirst) {
    world.lineages.expectForks();
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    seconds(1);
    z2.restoreUnnoticed(backup);
    z2.operator.rotateKeys().await();
    seconds(3);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));

    letTheSinkHear(advances, z2, isRecoveredFirst);

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertPaysIn(z2);
    until(() -> !z2.view().recovery().getSearching());
  }

  @Test
  void aRecoveryProvesItselfAgainToTheShardsNextLeader() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    z2.restore(backup);
    until(() -> z2.view().hasLoggedRestore());
    seconds(2);
    Network.Tap believed =
        network.record(
            it -> it.body() instanceof Reply reply && reply.getAdvance().getBelievesRecovery());
    z2.operator.recover();
    awaitPacket(believed);

    world.sinks.getFirst().replaceLeader();
    advances.remove();

    assertPaysIn(z3);
    until(() -> !z2.view().recovery().getSearching());
  }

  /** Z5: a recovery has the old keys retired at once, and the copies then count all the same. */
  private void letTheSinkHear(Network.Tap held, SimulatedZone restored, boolean isRecoveredFirst) {
    if (isRecoveredFirst) {
      restored.operator.recover();
      String roster = restored.view().roster().note();
      until(() ->
          advance(restored, restored.foundingRoster, List.of())
              .getLastSeen()
              .getRoster()
              .equals(roster));
    }
    held.remove();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatLeftForGoodThoughTheSnapshotHasItsFirstMoveOpen(boolean isRecoveredFirst) {
    world.lineages.expectForks();
    seconds(2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    SimulatedSite.Backup backup = z1.backUp();
    verdicts.deliver();
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    Call onward = z3.operator.move(JOB, "z2");
    until(() -> holds(z2));
    Network.Tap again = network.hold(it -> it.isVerdict() && it.to().equals("z1"));
    z1.restoreUnnoticed(backup);
    Network.Tap peers = network.hold(it -> it.isAdvance() && !it.from().equals("z1"));
    advances.remove();
    z1.operator.rotateKeys().await();
    seconds(3);
    again.remove();

    letTheSinkHear(peers, z1, isRecoveredFirst);

    assertThat(onward.outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertPaysIn(z2);
  }

  /** The sink can refuse z2's records only if it can check those between its head and them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSoundZonesMoveOfAFalseCopyEnds(boolean isRecoveredFirst) {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    assertThat(z1.operator.retire(JOB).await().getRetireJob().getRetired()).isTrue();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.restoreUnnoticed(backup);
    until(() -> count(RecordType.REASSIGN) > 0);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    Call onward = z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    Network.Tap peers = network.hold(it -> it.isAdvance() && !it.from().equals("z1"));
    advances.remove();
    z1.operator.rotateKeys().await();
    seconds(5);

    letTheSinkHear(peers, z1, isRecoveredFirst);

    assertThat(onward.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
  }

  /** A thief of those keys could have made it, with the sink's help. */
  @Test
  void aRecoveryEndsWithoutSigningAgainASealUnderRevokedKeys() {
    forgetASeal();
    revokeTheOldKeys();
    ByteString seal = HashedRecord.of(sinksHead()).hash();

    z1.operator.beginRecovery().await();
    until(() -> !z1.view().recovery().getSearching());

    assertThat(z1.view().recordHashes()).doesNotContain(seal);
    assertPaysIn(z1);
  }

  @Test
  void itsJobCanThenBeRetired() {
    forgetASeal();
    revokeTheOldKeys();

    assertCanBeRetiredOnceRecovered();
  }

  @Test
  @StartsWithFormat(sites = "sink", number = 6)
  void soCanOneWhoseSealTheSinkTookBeforeFormat7() {
    forgetASeal();
    world.sinks.getFirst().finalizeFormat();
    seconds(2);

    assertCanBeRetiredOnceRecovered();
  }

  /** The receiver has its verdict already, and the sink may have that too. */
  @ParameterizedTest
  @CsvSource({"ADMIT, false", "ABORT, false", "ABORT, true"})
  @StartsWithFormat(sites = "sink", number = 6)
  void aSealThatNobodyCanShowKeepsItsVerdict(RecordType verdict, boolean isAtSink) {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Network.Tap advances =
        network.hold(it -> !isAtSink && it.isAdvance() && it.from().equals("z2"));
    Network.Tap states =
        network.hold(it -> verdict == RecordType.ABORT && it.isEnvelope() && !it.isReclaim());
    z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);
    if (verdict == RecordType.ABORT) {
      z1.operator.abort(JOB);
    }
    until(() -> count(verdict) == 1);
    seconds(2);
    z1.restore(backup);
    List.of(verdicts, states).forEach(Network.Tap::remove);
    world.sinks.getFirst().finalizeFormat();
    seconds(5);

    z1.operator.recover();
    seconds(10);
    advances.remove();

    until(() -> !z1.view().recovery().getSearching());
    assertPaysIn(verdict == RecordType.ADMIT ? z2 : z1);
    assertThat(count(RecordType.ADMIT) + count(RecordType.ABORT)).isOne();
  }

  @Test
  void andALateEnvelopeGetsTheAbortThatWasGivenWithoutIt() {
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap late = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);
    z1.restore(backup);
    until(() -> z1.view().hasLoggedRestore());
    // z2 cannot learn of the new keys, and so would take the envelope.
    var _ =
        network.hold(it ->
            it.body() instanceof PeerAnswer answer && answer.hasPong() && it.goes("z1", "z2"));
    z1.operator.forceNewKeys().await();
    revokeTheOldKeys();
    z1.operator.beginRecovery().await();
    until(() -> count(RecordType.ABORT) == 1);
    Network.Tap verdicts = network.record(Packet::isVerdict);

    late.deliver();

    awaitPacket(verdicts);
    assertThat(count(RecordType.ADMIT)).isZero();
    assertPaysIn(z1);
  }

  /** Only the sink has heard of it. The zone is then restored, and gets new keys. */
  private void forgetASeal() {
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap lost = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);
    z1.restore(backup);
    lost.remove();
    until(() -> z1.view().hasLoggedRestore());
    z1.operator.forceNewKeys().await();
  }

  private void revokeTheOldKeys() {
    var revoke = SetSiteRequest.newBuilder().setSite(z1.keys.revoking(1));
    z1.operator.call(Request.newBuilder().setSetSite(revoke)).await();
  }

  private void assertCanBeRetiredOnceRecovered() {
    assertThat(z1.operator.beginRecovery().await().hasRecoverZone()).isTrue();
    until(() -> !z1.view().recovery().getSearching());

    assertThat(z1.operator.retire(JOB).await().getRetireJob().getRetired())
        .as("the job can be retired")
        .isTrue();
  }

  @Test
  void aJobWhoseSealTheSnapshotForgotPaysWhereItWent() {
    forgetASealAndChangeKeys();
  }

  @Test
  void andTheSnapshotFindsOut() {
    forgetASealAndChangeKeys();

    assertFindsOut(z1);
  }

  @Test
  void evenFromTheShardsNextProcess() {
    forgetASealAndChangeKeys();
    world.sinks.getFirst().restartProcesses();
    world.sinks.getFirst().replaceLeader();

    assertFindsOut(z1);
  }

  /** From the sink alone, since a peer may have dropped its proof. */
  private void assertFindsOut(SimulatedZone snapshot) {
    world.zones().forEach(peer -> network.cut(snapshot.name, peer.name));
    snapshot.showEverything();
    seconds(60);
    assertThat(snapshot.view().isRestored()).as("%s has found out", snapshot.name).isTrue();
  }

  private void forgetASealAndChangeKeys() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    Call onward = z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    network.cut("z1", "z2");
    z1.restoreUnnoticed(backup);
    z1.operator.rotateKeys().await();
    seconds(3);

    advances.remove();

    assertThat(onward.outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertPaysIn(z3);
  }

  @Test
  void aThiefOfRetiredKeysGetsNothingSignedAgain() {
    world.lineages.expectForks();
    Network.Tap verdicts = network.record(Packet::isVerdict);
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    Certificate real =
        ((PeerAnswer) verdicts.packets().getFirst().body()).getVerdicts().getCertificate();
    z2.operator.rotateKeys().await();
    var _ = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    seconds(2);
    long size = z2.view().treeSize();
    Bundle.Builder forged =
        new Forger("z2", z2.keys)
            .verdict(z1.view().head(JOB), RecordType.ADMIT).getVerdicts().toBuilder();

    for (ByteString tag : List.of(ByteString.EMPTY, real.getTag(), real.getTag())) {
      forged.getCertificateBuilder().setTag(tag);
      z2.hearCall("z3", PeerCall.newBuilder().setLostRecords(forged).build());
      seconds(1);
    }

    assertThat(real.getTag()).isNotEmpty();
    assertThat(z2.view().treeSize()).isEqualTo(size);
    assertThat(z2.view().isRestored()).isFalse();
  }

  @Test
  void theSinkRetiresKeysOnceEveryPeerHasCaughtUp() {
    network.cut("z1", "z3");
    seconds(1);
    z1.restartProcesses();
    z1.replaceLeader();
    z1.operator.forceNewKeys().await();
    seconds(10);
    assertThat(rosterAtSink()).isEmpty();

    network.heal();
    seconds(10);
    assertThat(rosterAtSink()).isEqualTo(z1.keys.roster(2));

    network.cut("z1", "z3");
    z1.replaceLeader();
    z1.operator.rotateKeys().await();
    seconds(3);
    assertThat(rosterAtSink()).as("after a plain rotation").isEqualTo(z1.keys.roster(2));

    network.heal();
    seconds(3);
    assertThat(rosterAtSink()).isEqualTo(z1.keys.roster(3));
  }

  @Test
  void aSilentPeerCannotKeepRevokedKeysInForce() {
    world.sites().forEach(site -> network.cut("z3", site.name));
    z1.operator.rotateKeys().await();
    seconds(3);
    assertThat(rosterAtSink()).as("before the revocation").isEmpty();

    callSink("z1", Request.newBuilder().setSetSite(revokingFirstKeysOf(z1)));
    seconds(1);

    assertThat(rosterAtSink()).isEqualTo(z1.keys.roster(2));
  }

  private void assertPaysAfterAForgottenHop(Runnable rotation) {
    forgetAHop(z2::restore, rotation);

    assertPays(JOB);
  }

  private void forgetAHop(Consumer<SimulatedSite.Backup> restore, Runnable rotation) {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    cutOffTheSink();
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));

    restore.accept(backup);
    rotation.run();
    seconds(2);
    network.cut("z1", "z2");
    network.heal("z2", SINK);
    seconds(5);
    network.heal();
  }

  @Test
  void aJobPaysThoughItsSenderChangedKeysWhileTheSinkWasAwayAndThenDied() {
    assertPaysAfterLeavingZ1UnderUnheardKeys();
  }

  private void assertPaysAfterLeavingZ1UnderUnheardKeys() {
    cutOffTheSink();
    z1.operator.rotateKeys().await();
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));

    network.heal();
    isolateZ1();

    assertPays(JOB);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orChangedThemJustAfterItsSealAndDiedBeforeTheSinkHadThat(boolean elects) {
    sealUnheardAndRotate();
    if (elects) {
      z1.replaceLeader();
    }
    seconds(1);

    network.heal();
    isolateZ1();

    assertPays(JOB);
  }

  /** Only z1 can sign its Seal again, so the sink refuses what follows it until z1 is back. */
  @Test
  void orDiedWhileTheSinkStillLackedAnEarlierZonesRecord() {
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    z1.operator.rotateKeys().await();
    var revoke = SetSiteRequest.newBuilder().setSite(z1.keys.revoking(1));
    callSink("z1", Request.newBuilder().setSetSite(revoke));
    seconds(1);
    advances.remove();
    var _ = network.hold(it -> it.isAdvance() && it.from().equals("z1"));
    z2.operator.rotateKeys().await();
    seconds(20);

    network.heal();
    world.sites().forEach(site -> network.cut("z2", site.name));

    assertPays(JOB);
  }

  @Test
  void aSnapshotThatChangesItsKeysStillBelievesTheProofAtAShardThatItCouldNotReach() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    network.cut("z1", SINK);
    Network.Tap relayed =
        network.hold(it -> it.body() instanceof PeerAnswer answer && answer.hasRelayed());
    var _ = network.hold(Packet::isAdvance);
    z1.restoreRunning(backup);
    z1.operator.rotateKeys().await();
    seconds(5);

    relayed.remove();
    network.heal();

    within(5000, () -> z1.view().isRestored());
  }

  @Test
  void theSinkRetiresTheOldKeysOnceItHasWhatTheySigned() {
    sealUnheardAndRotate();
    assertThat(rosterAtSink()).isEmpty();

    network.heal();
    seconds(10);

    assertThat(rosterAtSink()).isEqualTo(z1.keys.roster(2));
  }

  @Test
  void orAtOnceIfTheyAreRevoked() {
    sealUnheardAndRotate();

    var revoke = SetSiteRequest.newBuilder().setSite(z1.keys.revoking(1));
    callSink("z1", Request.newBuilder().setSetSite(revoke));
    seconds(1);

    assertThat(rosterAtSink()).isEqualTo(z1.keys.roster(2));
  }

  @Test
  void theSinkShowsARestoredZoneARosterThatItHasUsedAndNotAdopted() {
    SimulatedSite.Backup backup = z1.backUp();
    assertPaysAfterLeavingZ1UnderUnheardKeys();

    z1.restore(backup);
    network.heal("z1", SINK);

    until(() -> z1.view().isRestored());
  }

  @Test
  void afterAColdStartAZoneKeepsItsKeysUntilEverySiteHasAnsweredOrTheRiskIsAccepted() {
    network.cut("z1", "z3");
    seconds(1);
    z1.restartProcesses();
    z1.replaceLeader();

    assertThat(z1.operator.rotateKeys().await().getRefusal().getMessage())
        .contains("has not heard from z3 since", "--accept-risk");
    assertThat(z1.operator.forceNewKeys().await().getSetRoster().getVersion()).isEqualTo(2);
  }

  @Test
  void aReceiverStopsSendingAForgottenSealOnceItsVerdictIsRefused() {
    Network.Tap advances = network.hold(it -> it.isAdvance() && it.goes("z2", SINK));
    Network.Tap forgotten = network.hold(Packet::isAdvance);
    moveAndAbort();
    SimulatedSite.Backup backup = z1.backUp();
    moveAndAbort();
    z1.restoreUnnoticed(backup);
    forgotten.remove();
    z1.operator.rotateKeys().await();
    for (int restarts = 0; restarts < 2; restarts++) {
      worker(z1).kill();
      z1.addWorker();
      seconds(10);
    }

    advances.remove();

    until(() -> z2.view().unconfirmedRecords(JOB) == 0);
  }

  private void moveAndAbort() {
    Network.Tap lost = network.hold(it -> it.isEnvelope() && !it.isReclaim());
    z1.operator.move(JOB, "z2");
    until(() -> z1.view().isUnsettled(JOB));
    z1.operator.abort(JOB);
    until(() -> holds(z1));
    lost.remove();
  }

  /** The sink hears the zones' probes, and none of their records. */
  private void sealUnheardAndRotate() {
    var _ = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z1.operator.rotateKeys().await();
    seconds(1);
  }

  /** The roster of z1 that the sink has adopted, or "" for its first. */
  private String rosterAtSink() {
    return advance(z1, z1.foundingRoster, List.of()).getLastSeen().getRoster();
  }

  private void callSink(String site, Request.Builder request) {
    var operator = new Caller(site, Caller.Role.OPERATOR, "ada");
    assertThat(
            new Call(world, world.sinks.getFirst(), operator, request.build()).await().hasRefusal())
        .isFalse();
  }

  private void isolateZ1() {
    world.sites().forEach(site -> network.cut("z1", site.name));
  }

  private void cutOffTheSink() {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
  }

  private void assertPays(String job) {
    long steps = world.books.steps(job);
    seconds(30);
    assertThat(world.books.steps(job)).as("steps of %s", job).isGreaterThan(steps);
  }
}

package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.CloseRequest;
import custody.api.Code;
import custody.api.JobInfo;
import custody.api.MoveReply.Outcome;
import custody.api.PeerAnswer;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetCodeRequest;
import custody.api.SetSiteRequest;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Leader;
import custody.core.rows.CopyRow;
import custody.core.zone.ZoneState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Z2: a zone on a backup finds that out whatever it does first, and spoils nothing meanwhile. */
final class MistakenRestoreTest extends Script {
  @Test
  void newKeysDoNotHideARestore() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    isolateZ1();
    z1.restore(backup);

    z1.operator.rotateKeys().await();
    network.heal();

    assertThat(z1.operator.move(JOB, "z3").await().getRefusal().getMessage()).contains("restored");
    assertThat(count(RecordType.ADMIT)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norDoKeysThatAreForcedOnIt(int rotations) {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    isolateZ1();
    z1.restore(backup);

    for (int i = 0; i < rotations; i++) {
      z1.operator.forceNewKeys().await();
    }
    z1.restartProcesses();
    z1.replaceLeader();
    network.heal();

    assertThat(z1.operator.move(JOB, "z3").await().getRefusal().getMessage()).contains("restored");
    assertThat(count(RecordType.ADMIT)).isOne();
  }

  @Test
  void norDoesRevokingTheKeysOfItsProof() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    isolateZ1();
    z1.restore(backup);
    z1.operator.forceNewKeys().await();
    var revoke = SetSiteRequest.newBuilder().setSite(z1.keys.revoking(1));
    assertThat(z1.operator.call(Request.newBuilder().setSetSite(revoke)).await().hasSetSite())
        .isTrue();

    network.heal();

    assertThat(z1.operator.move(JOB, "z3").await().getRefusal().getMessage()).contains("restored");
    assertThat(count(RecordType.ADMIT)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterChangeDoesNotHideALostPolicy(boolean wasClockAhead) {
    if (wasClockAhead) {
      requireNonNull(z1.leader()).jumpClocks(0, 86_400_000);
      z1.operator.reopen().await();
      z1.replaceLeader();
    }
    SimulatedSite.Backup backup = z1.backUp();
    forbidArrivals();
    isolateZ1();
    z1.restore(backup);

    z1.operator.reopen().await();
    z1.replaceLeader();
    network.heal();

    until(() -> z1.view().isRestored());
  }

  @Test
  @StartsWithFormat(sites = "z1")
  void aBackupFromBeforeFinalizingIsNoticedThoughItHasNoKeyForTags() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.finalizeFormat();
    forbidArrivals();

    z1.restore(backup);

    until(() -> z1.view().isRestored());
  }

  @Test
  @StartsWithFormat(sites = {"sink", "z2", "z3"})
  void aPeerShowsTheCheckpointThatItWitnessedBeforeItWasFinalized() {
    z1.restore(backUpAndGrowWitnessed());

    until(() -> z1.view().isRestored());
  }

  @Test
  void movesToItDoNotDisplaceTheProofOfItsRestore() {
    z2.operator.create("other", "eu").await();
    z2.operator.create("another", "eu").await();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    List<Call> moves = List.of(z2.operator.move("other", "z1"), z2.operator.move("another", "z1"));
    seconds(1);
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    z1.restore(backup);
    envelopes.remove();
    seconds(15);

    z1.restore(backup);

    until(() -> z1.view().isRestored());
    assertThat(moves).noneMatch(Call::isAnswered);
    assertThat(count(RecordType.ABORT)).isZero();
  }

  @Test
  @StartsWithFormat(sites = "z1")
  void aZoneOfFormat4StaysRestoredThoughNobodyShowsItTheProofAgain() {
    var _ = restoreZ1ByMistake();
    until(() -> z1.view().isRestored());
    seconds(1);

    z1.restoreUnnoticed(z1.backUp());

    assertThat(z1.view().isRestored()).isTrue();
  }

  @Test
  void aColdZoneAdmitsNothingBeforeALatePeerHasShownItsLostPolicy() {
    z2.operator.create("other", "eu").await();
    SimulatedSite.Backup backup = z1.backUp();
    network.cut("z1", "z2");
    forbidArrivals();
    network.cut("z1", "z3");
    seconds(1);

    z1.restore(backup);
    network.heal("z1", "z2");
    Call move = z2.operator.move("other", "z1");
    world.time.runFor(1500);
    network.heal();

    assertThat(move.outcome()).isEqualTo(Outcome.DESTINATION_CLOSED);
  }

  @Test
  void aReceiverShowsAZoneTheSealThatNeverReachedTheSink() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    var _ = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));

    z1.restore(backup);

    within(2000, () -> z1.view().isRestored());
  }

  @Test
  void itSignsNothingForANewWorkerOrAnOperator() {
    Runnable putTrueDisksBack = restoreZ1ByMistake();
    long size = z1.view().treeSize();

    restartWorker();
    Call retire = z1.operator.retire(JOB);
    Call rotation = z1.operator.rotateKeys();
    seconds(10);

    assertThat(z1.view().treeSize()).isEqualTo(size);
    assertThat(retire.await().getRefusal().getMessage()).contains("restored");
    assertThat(rotation.await().getRefusal().getMessage()).contains("true disks");
    assertIsSoundAfter(putTrueDisksBack);
  }

  @Test
  void norAReturn() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    SimulatedSite.Backup backup = z1.backUp();
    envelopes.remove();
    z1.operator.abort(JOB);
    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);

    Runnable putTrueDisksBack = z1.restoreByMistake(backup);
    seconds(5);

    assertThat(count(RecordType.RETURN)).isOne();
    assertIsSoundAfter(putTrueDisksBack);
  }

  @Test
  void aColdZoneThatIsSoundGivesItsJobsToANewWorkerOnceItHasCompared() {
    isolateZ1();
    z1.restartProcesses();
    z1.replaceLeader();
    restartWorker();
    seconds(10);
    assertThat(count(RecordType.REASSIGN)).isZero();

    network.heal();

    assertPaysIn(z1);
  }

  @Test
  void aColdZoneConfirmsNoPolicyThatItsTrueDisksWouldLack() {
    Runnable putTrueDisksBack = restoreZ1ByMistake();
    isolateZ1();

    Call change = z1.operator.setPolicy(Policy.newBuilder().setEnter("false"));

    assertThat(change.await().getRefusal().getMessage()).contains("has not heard from the sink");
    assertThat(change.await().getRefusal().getCode())
        .as("the code that tells a caller to wait, and repeat")
        .isEqualTo(Refusal.Code.RESOURCE_EXHAUSTED);
    network.heal();
    assertIsSoundAfter(putTrueDisksBack);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norItsStandbysOrItsCode(boolean hasFoundOut) {
    Runnable putTrueDisksBack = restoreZ1ByMistake();
    if (hasFoundOut) {
      until(() -> z1.view().isRestored());
    } else {
      isolateZ1();
    }
    var code = SetCodeRequest.newBuilder().setCode(Code.newBuilder().setKind("new").setVersion(2));

    List<Call> changes =
        List.of(
            z1.operator.setStandbys(0, "z2"),
            z1.operator.call(Request.newBuilder().setSetCode(code)));

    assertThat(changes)
        .map(change -> change.await().getRefusal().getMessage())
        .allMatch(refusal -> refusal.contains("backup"));
    network.heal();
    assertIsSoundAfter(putTrueDisksBack);
  }

  @Test
  void aNewZoneTakesOneBeforeAnySiteKnowsIt() {
    var fresh = new World(1, 2, Shards.ONE, Leader.TICK_MS, null);
    fresh.sites().forEach(site -> fresh.network.cut("z1", site.name));
    fresh.start(1);
    fresh.zone("z1").restartProcesses();
    fresh.time.runFor(5000);

    Call change = fresh.zone("z1").operator.setPolicy(Policy.newBuilder().setEnter("false"));

    assertThat(change.await().hasSetPolicy()).isTrue();
  }

  @Test
  void aSoundOneTakesItAsSoonAsItHasCompared() {
    z1.restartProcesses();
    z1.replaceLeader();

    Call change = z1.operator.setPolicy(Policy.newBuilder().setEnter("false"));

    assertThat(change.await().hasSetPolicy()).isTrue();
  }

  @Test
  void aSenderThatKnowsOfTheRestoreTakesNoLateAdmitFromBeforeIt() {
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.create("later", "eu").await();
    Network.Tap lost = network.hold(it -> it.from().equals("z2") && it.isAdvance());
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(verdicts);
    seconds(1);
    z2.restore(backup);
    lost.remove();
    until(() -> z2.view().isRestored());
    seconds(2);

    z1.hearAnswer("z2", (PeerAnswer) verdicts.packets().getFirst().body());
    seconds(1);
    verdicts.deliver();
    z2.operator.recover();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
  }

  @Test
  void closingItDoesNotSpoilItsTrueDisks() {
    Runnable putTrueDisksBack = restoreZ1ByMistake();

    z1.operator.call(Request.newBuilder().setClose(CloseRequest.getDefaultInstance())).await();
    seconds(3);

    assertIsSoundAfter(putTrueDisksBack);
  }

  @Test
  void norDoesAMoveToIt() {
    z2.operator.create("other", "eu").await();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z2.operator.move("other", "z1");
    awaitPacket(envelopes);
    Runnable putTrueDisksBack = restoreZ1ByMistake();

    envelopes.remove();
    seconds(15);

    assertIsSoundAfter(putTrueDisksBack);
    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertThat(z2.operator.move("other", "z1").outcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  void norOneThatItsTrueDisksHadAdmitted() {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    seconds(2);
    Runnable putTrueDisksBack = z2.restoreByMistake(backup);
    verdicts.remove();
    seconds(10);

    putTrueDisksBack.run();
    seconds(10);

    assertPaysIn(z2);
    assertThat(z1.view().countDisputed()).as("disputed copies in z1").isZero();
    assertThat(move.outcome()).isEqualTo(Outcome.DONE);
    assertThat(count(RecordType.RETURN)).isZero();
    moveAndWait(z2, z1);
  }

  @Test
  void norOneWhoseAdmitOnlyItsTrueDisksHave() {
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.create("later", "eu").await();
    Network.Tap admit =
        network.hold(it -> it.from().equals("z2") && (it.isVerdict() || it.isAdvance()));
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    Runnable putTrueDisksBack = z2.restoreByMistake(backup);
    admit.remove();
    seconds(15);

    putTrueDisksBack.run();

    assertThat(move.outcome()).isEqualTo(Outcome.DONE);
    assertNoCopyBeside(z2);
    assertThat(count(RecordType.ABORT)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbortThat041SignedOnABackupOverrulesThatAdmit(boolean hasNewWorker) {
    Runnable putTrueDisksBack = abortOnABackupWhatZ2HasAdmitted();
    assertPaysIn(z1);

    Network.Tap late = network.hold(it -> it.from().equals("z2") && it.isAdvance());
    putTrueDisksBack.run();
    if (hasNewWorker) {
      worker(z2).kill();
      z2.addWorker();
      until(() -> count(RecordType.REASSIGN) == 2);
    }
    late.deliver();
    seconds(10);

    assertThat(z2.view().countDisputed()).as("disputed copies in z2").isZero();
    assertThat(PayingJob.countStatesIn(z2.store())).as("states in z2").isOne();
    assertThat(worker(z2).epochOf(JOB)).isZero();
    assertPaysIn(z1);
    moveAndWait(z1, z2);
    assertPaysIn(z2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"retired", "sealed", "admitted"})
  void evenIfTheyLetGoOfTheJobBeforeTheSinkHearsOfThatAdmit(String end) {
    Runnable putTrueDisksBack = abortOnABackupWhatZ2HasAdmitted();
    assertPaysIn(z1);
    Network.Tap late = network.hold(Packet::isAdvance);
    Network.Tap envelopes = network.hold(it -> it.isEnvelope() && end.equals("sealed"));
    putTrueDisksBack.run();
    seconds(1);
    Call call = end.equals("retired") ? z2.operator.retire(JOB) : z2.operator.move(JOB, "z3");
    until(() -> !holds(z2));
    seconds(2);
    assertThat(holds(z3)).isEqualTo(end.equals("admitted"));

    late.deliver();
    seconds(2);
    envelopes.deliver();

    assertNoCopyBeside(z1);
    assertThat(call.await().getRetireJob().getRetired()).isFalse();
    assertThat(call.await().getMove().getOutcome()).isNotEqualTo(Outcome.DONE);
    moveAndWait(z1, z2);
    moveAndWait(z2, z3);
    assertPaysIn(z3);
  }

  @Test
  void aCopyThatTheyKeptForTheirStandbysKeepsItsState() {
    z2.operator.setStandbys(0, "z1").await();
    z3.operator.setStandbys(0, "z1").await();
    Runnable putTrueDisksBack = abortOnABackupWhatZ2HasAdmitted();
    assertPaysIn(z1);
    Network.Tap late = network.hold(Packet::isAdvance);
    putTrueDisksBack.run();
    seconds(1);
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));
    until(() -> z2.view().copy(JOB) != null);

    late.deliver();
    until(() -> z2.view().unconfirmedRecords(JOB) == 0);

    z2.store().writeHeldBack();
    CopyRow copy = requireNonNull(z2.view().copy(JOB));
    assertThat(new ZoneState("z2", z2.store()).copies().state(copy)).isNotEmpty();
  }

  @Test
  void orIfThatAdmitReachesTheSinkJustBeforeTheReturn() {
    Network.Tap back = network.hold(it -> it.isAdvance() && it.from().equals("z1") && holds(z1));
    abortOnABackupWhatZ2HasAdmitted().run();
    assertPaysIn(z2);

    back.deliver();

    assertNoCopyBeside(z2);
    moveAndWait(z2, z1);
    assertPaysIn(z1);
  }

  @Test
  void aRevocationThatTheSinkConfirmsOnABackupOutlastsIt() {
    SimulatedSink sink = world.sinks.getFirst();
    SimulatedSite.Backup backup = sink.backUp();
    seconds(5);
    SimulatedSite.Backup trueData = sink.backUp();
    sink.restore(backup);
    seconds(5);

    Call revoke = callTheSink(z3.keys.revoking(2));
    seconds(30);
    boolean isConfirmed = revoke.isAnswered() && revoke.await().hasSetSite();
    revoke.giveUp();
    sink.restore(trueData);
    seconds(5);

    assertThat(tellTheSink(z3.keys.revoking(3)).hasRefusal())
        .as("the sink has version 2")
        .isEqualTo(isConfirmed);
  }

  @Test
  void norDoesItConfirmOneWhileItWaitsAfterAColdStart() {
    SimulatedSink sink = world.sinks.getFirst();
    network.cut("z2", SINK);
    sink.restartProcesses();
    sink.replaceLeader();
    seconds(2);

    Call revoke = callTheSink(z3.keys.revoking(2));
    seconds(5);
    assertThat(revoke.isAnswered() && revoke.await().hasSetSite()).as("confirmed").isFalse();

    network.heal();
    awaitPayment(JOB);
    assertThat(revoke.again().await().hasSetSite()).isTrue();
  }

  private Reply tellTheSink(Site site) {
    return callTheSink(site).await();
  }

  private Call callTheSink(Site site) {
    var operator = new Caller(site.getName(), Caller.Role.OPERATOR, "ada");
    var request = Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site));
    return new Call(world, world.sinks.getFirst(), operator, request.build());
  }

  private Runnable abortOnABackupWhatZ2HasAdmitted() {
    return new AbortsOnBackups(this).afterAnUnheardAdmit();
  }

  private void assertNoCopyBeside(SimulatedZone holder) {
    seconds(10);
    for (SimulatedZone zone : world.zones()) {
      assertThat(zone.view().countDisputed()).as("disputed copies in %s", zone.name).isZero();
      assertThat(holds(zone)).isEqualTo(zone.equals(holder));
      assertThat(PayingJob.countStatesIn(zone.store())).isEqualTo(zone.view().countHeld());
    }
    assertPaysIn(holder);
  }

  @Test
  void itGivesItsPeersNoCauseForAnAlarm() {
    Runnable putTrueDisksBack = z1.restoreByMistake(backUpAndGrowWitnessed());
    seconds(40);

    assertThat(z2.view().alarms()).isEmpty();
    assertIsSoundAfter(putTrueDisksBack);
  }

  /** The zone is shown nothing, so it answers its peers as one of 0.4.0 does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAlarmEndsWithTheTrueDisksUnlessTheZoneSignedAnotherHistory(boolean forks) {
    SimulatedSite.Backup backup = backUpAndGrowWitnessed();
    SimulatedSite.Backup trueDisks = z1.backUp();
    z1.restoreUnnoticed(backup);
    if (forks) {
      z1.operator.create("fork", "eu").await();
    }
    within(40_000, () -> !z2.view().alarms().isEmpty());

    z1.restoreUnnoticed(trueDisks);
    seconds(40);

    assertThat(z2.view().alarms()).hasSize(forks ? 1 : 0);
  }

  @Test
  void aRestoredZoneSaysSoWithEachJobThatItDescribes() {
    assertThat(z1.operator.getJob(JOB).await().getGetJob().getZoneRestored()).isFalse();
    var _ = restoreZ1ByMistake();
    until(() -> z1.view().isRestored());

    assertThat(z1.operator.getJob(JOB).await().getGetJob().getZoneRestored()).isTrue();
  }

  @Test
  void itsJobsPayOnANewWorkerWithNoRecord() {
    Runnable putTrueDisksBack = restoreZ1ByMistake();
    long size = z1.view().treeSize();

    for (int restarts = 0; restarts < 2; restarts++) {
      restartWorker();
      seconds(1);
      assertPaysIn(z1);
    }

    assertThat(z1.view().treeSize()).isEqualTo(size);
    assertIsSoundAfter(putTrueDisksBack);
  }

  @Test
  void itDisputesTheCopyOfAJobThatHasLeftAndGivesItToNoWorker() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.restore(backup);
    restartWorker();

    boolean ran = world.time.runUntil(() -> worker(z1).epochOf(JOB) > 0, 1, 15_000);

    assertThat(ran).isFalse();
    assertThat(z1.operator.getJob(JOB).await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.DISPUTED);
    assertPaysIn(z2);
  }

  @Test
  void aSnapshotsNewPolicyDoesNotDisplaceTheLostOneAtTheSink() {
    seconds(2);
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    SimulatedSite.Backup backup = z1.backUp();
    forbidArrivals();
    Network.Tap answers = network.hold(it -> it.to().equals("z1") && it.showsLastSeen());

    z1.restoreRunning(backup);
    z1.operator.reopen().await();
    seconds(2);
    answers.remove();

    until(() -> z1.view().isRestored());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupThatIsCutOffFromThePeersWithProofSpoilsNothing(boolean wasRelayed) {
    SimulatedSite.Backup backup = z1.backUp();
    if (wasRelayed) {
      network.cut("z1", SINK);
      seconds(5);
    }
    forbidArrivals();
    network.heal();
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    Runnable putTrueDisksBack = z1.restoreByMistake(backup);
    restartWorker();
    seconds(20);
    network.heal();
    until(() -> z1.view().isRestored());

    putTrueDisksBack.run();
    seconds(10);

    assertThat(z1.view().isRestored()).as("the true disks count as restored").isFalse();
  }

  private SimulatedSite.Backup backUpAndGrowWitnessed() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    within(40_000, () -> z2.view().witnessedSize("z1") == z1.view().treeSize());
    return backup;
  }

  private Runnable restoreZ1ByMistake() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    return z1.restoreByMistake(backup);
  }

  private void assertIsSoundAfter(Runnable putTrueDisksBack) {
    putTrueDisksBack.run();
    restartWorker();
    seconds(10);

    assertThat(z1.view().isRestored()).isFalse();
    assertPaysIn(z1);
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
  }

  private void forbidArrivals() {
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    seconds(2);
  }

  private void restartWorker() {
    worker(z1).kill();
    z1.addWorker();
  }

  private void isolateZ1() {
    world.sites().forEach(site -> network.cut("z1", site.name));
    seconds(1);
  }
}

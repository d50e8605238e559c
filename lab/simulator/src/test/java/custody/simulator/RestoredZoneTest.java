package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Advanced;
import custody.api.Bundle;
import custody.api.Caller;
import custody.api.Certificate;
import custody.api.CloseRequest;
import custody.api.CustodyRecord;
import custody.api.DrainPlan;
import custody.api.Head;
import custody.api.LastSeen;
import custody.api.LeftJob;
import custody.api.LinkInfo;
import custody.api.MoveReply.Outcome;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.ZoneInfo;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Z1, Z2, Z3 and Z5: a whole zone is restored from a backup. */
class RestoredZoneTest extends Script {
  private static ZoneInfo info(SimulatedZone zone) {
    return zone.operator.getZone().await().getGetZone();
  }

  private static void assertRefused(Call call, String words) {
    Refusal refusal = call.await().getRefusal();
    assertThat(refusal.getCode()).isEqualTo(Refusal.Code.FAILED_PRECONDITION);
    assertThat(refusal.getMessage()).contains(words);
  }

  private RecordType headAtSink() {
    return requireNonNull(world.books.head(JOB)).getType();
  }

  private static void startCold(SimulatedZone zone) {
    zone.restartProcesses();
    zone.replaceLeader();
  }

  /** Returns a backup of z1 that lacks the job "later", which the sink has. */
  private SimulatedSite.Backup backUpAndCreate() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    return backup;
  }

  /** Returns the move, which z2 has aborted. The tap holds that verdict back from z1. */
  private Call abortUnheard(Network.Tap verdicts) {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    envelopes.remove();
    z1.operator.abort(JOB);
    awaitPacket(verdicts);
    return move;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobReturnsFromAZoneThatHasForgottenItsAbort(boolean isFirstAbortHeard) {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = abortUnheard(verdicts);
    until(() -> headAtSink() == RecordType.ABORT);
    Packet first = verdicts.packets().getFirst();

    z2.restore(backup);
    z1.replaceLeader();
    until(() -> z2.view().hasLoggedRestore());
    assertThat(info(z2).getRestored()).contains("checkpoint");
    z2.operator.recover();
    until(() -> world.lineages.count() == 4);
    seconds(1);
    if (isFirstAbortHeard) {
      z1.hearAnswer("z2", (PeerAnswer) first.body());
      seconds(1);
    }
    verdicts.deliver();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
    assertThat(info(z1).getDisputed()).isZero();
  }

  /** Otherwise a sender could forget the Abort, and a second one could replace it for good. */
  @Test
  void onlyItsWriterHearsThatAnAbortWithNoReturnIsTaken() {
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    var _ = abortUnheard(verdicts);
    until(() -> headAtSink() == RecordType.ABORT);
    Bundle abort = ((PeerAnswer) verdicts.packets().getFirst().body()).getVerdicts();

    assertThat(advance(z2, abort).getJobs(0).getResult()).isEqualTo(Advanced.Result.TAKEN);
    assertThat(advance(z1, abort).getJobs(0).getResult()).isEqualTo(Advanced.Result.BEHIND);
  }

  @Test
  void noVerdictReplacesAnAbortThatHasItsReturn() {
    world.lineages.expectForks();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = abortUnheard(verdicts);
    Bundle admit =
        new Forger("z2", z2.keys).verdict(z1.view().head(JOB), RecordType.ADMIT).getVerdicts();
    verdicts.deliver();
    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);

    assertThat(advance(z2, admit).getJobs(0).getResult()).isEqualTo(Advanced.Result.FORKED);
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(sites = "sink")
  void aShardThatIsNotFinalizedKeepsTheFirstAbortAsItsOlderReplicasDo() {
    world.lineages.expectForks();
    var _ = abortUnheard(network.hold(Packet::isVerdict));
    until(() -> headAtSink() == RecordType.ABORT);
    Bundle admit =
        new Forger("z2", z2.keys).verdict(z1.view().head(JOB), RecordType.ADMIT).getVerdicts();

    assertThat(advance(z2, admit).getJobs(0).getResult()).isEqualTo(Advanced.Result.FORKED);
  }

  @Test
  void aRestoredZoneSaysSoAndRefusesCreatesAndMovesWhileItsJobsPay() {
    z1.restore(backUpAndCreate());
    Call create = z1.operator.create("new", "eu");
    Call move = z1.operator.move(JOB, "z2");

    assertRefused(create, "z1 was restored from a backup");
    assertRefused(move, "z1 was restored from a backup");
    assertThat(info(z1).getRestored()).contains("checkpoint", "sink");
    assertPaysIn(z1);
    z2.operator.create("other", "eu").await();
    assertThat(z2.operator.move("other", "z1").outcome()).isEqualTo(Outcome.DESTINATION_CLOSED);
    z1.operator.drain(DrainPlan.newBuilder().setId("out"));
    assertThat(awaitEnd(z1, "out").getLeftJobsList()).extracting(LeftJob::getJob).contains(JOB);
  }

  @Test
  void itsOwnAbortedMoveEndsOnceItIsRecovered() {
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = abortUnheard(verdicts);
    z1.restore(backUpAndCreate());
    until(() -> z1.view().isRestored());

    verdicts.remove();
    seconds(30);
    z1.operator.recover();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
  }

  @Test
  void aZoneIsSoundAgainOnItsTrueDisks() {
    seconds(2);
    SimulatedSite.Backup backup = backUpAndCreate();
    SimulatedSite.Backup trueDisks = z1.backUp();
    z1.restore(backup);
    until(() -> z1.view().isRestored());
    seconds(3);

    z1.restore(trueDisks);
    seconds(3);

    assertThat(info(z1).getRestored()).isEmpty();
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
  }

  /** Each would fork a lineage, and the true disks would then lack the zone's newest checkpoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredZoneSignsNothingForItsJobs(boolean hasNewWorker) {
    z1.operator.create("finishing", "eu", 1000, 8).await();
    z1.operator.create("returning", "eu").await();
    z1.operator.create("staying", "eu").await();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call returning = z1.operator.move("returning", "z2");
    awaitPacket(envelopes);
    SimulatedSite.Backup backup = z1.backUp();
    envelopes.remove();
    z1.operator.abort("returning");
    assertThat(returning.outcome()).isEqualTo(Outcome.RETURNED);
    moveAndWait(z1, z2);
    seconds(10);
    SimulatedSite.Backup trueDisks = z1.backUp();
    int records = world.lineages.count();

    Network.Tap proofs = network.hold(it -> it.to().equals("z1") && it.showsLastSeen());
    z1.restore(backup);
    if (hasNewWorker) {
      worker(z1).kill();
      z1.addWorker();
    }
    Call retire = z1.operator.retire("staying");
    seconds(15);
    proofs.remove();
    seconds(15);

    assertThat(world.lineages.count()).isEqualTo(records);
    assertRefused(retire, "z1 was restored from a backup");
    z1.restore(trueDisks);
    seconds(3);
    assertThat(info(z1).getRestored()).isEmpty();
    awaitPayment("staying");
  }

  @Test
  void itStaysRestoredThoughNobodyShowsItTheProofAgain() {
    z1.restore(backUpAndCreate());
    until(() -> z1.view().isRestored());
    seconds(1);

    z1.restoreUnnoticed(z1.backUp());

    assertThat(info(z1).getRestored()).isNotEmpty();
  }

  @Test
  @StartsWithFormat(sites = "z1")
  void aZoneThatIsNotFinalizedNoticesTooAndLogsItOnceItIs() {
    z1.restore(backUpAndCreate());

    assertRefused(z1.operator.create("new", "eu"), "restored");
    assertThat(z1.view().hasLoggedRestore()).isFalse();
    z2.operator.create("other", "eu").await();
    assertThat(z2.operator.move("other", "z1").outcome()).isEqualTo(Outcome.DESTINATION_CLOSED);
    z1.finalizeFormat();
    until(() -> z1.view().hasLoggedRestore());
  }

  @Test
  void aSnapshotOfRunningMachinesNoticesAtItsNextProbe() {
    z1.restoreRunning(backUpAndCreate());

    within(1000, () -> z1.view().isRestored());
  }

  @Test
  void aZoneThatIsCutOffFromTheSinkComparesThroughAPeer() {
    SimulatedSite.Backup backup = backUpAndCreate();
    network.cut("z1", SINK);

    z1.restore(backup);

    until(() -> z1.view().isRestored());
  }

  @Test
  void andASoundOneCanThenBeDrained() {
    network.cut("z1", SINK);

    startCold(z1);

    moveAndWait(z1, z2);
  }

  @Test
  void aPeerShowsAZoneThePolicyThatItHasLost() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    seconds(1);

    z1.restore(backup);

    until(() -> z1.view().isRestored());
    assertThat(info(z1).getRestored()).contains("policy");
  }

  @Test
  void aSenderShowsAZoneTheAdmitThatNeverReachedTheSink() {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap advances = network.hold(it -> it.isAdvance() && it.from().equals("z2"));
    moveAndWait(z1, z2);

    z2.restore(backup);
    advances.remove();

    within(5000, () -> z2.view().isRestored());
    assertThat(info(z2).getRestored()).contains("checkpoint", "z1");
  }

  @Test
  void theSinkShowsAZoneTheRotationThatItHasLost() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.rotateKeys().await();
    seconds(2);
    network.cut("z1", "z2");
    network.cut("z1", "z3");

    z1.restore(backup);

    until(() -> z1.view().isRestored());
    assertThat(info(z1).getRestored()).contains("roster", "the sink");
  }

  @Test
  void evenOneThatStillWaitsForThePeers() {
    SimulatedSite.Backup backup = z1.backUp();
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    z1.operator.rotateKeys().await();
    seconds(2);

    z1.restore(backup);

    until(() -> z1.view().isRestored());
    assertThat(info(z1).getRestored()).contains("keys", "the sink");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -86_400_000})
  void peersLearnTheNewKeysOfAZoneThatHasForgottenAsManyChanges(int clockErrorMs) {
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.rotateKeys().await();
    seconds(1);
    z2.restoreUnnoticed(backup);
    requireNonNull(z2.leader()).jumpClocks(0, clockErrorMs);

    z2.operator.rotateKeys().await();

    moveAndWait(z1, z2);
  }

  /** After a clock that was ahead, each change only adds one to the version of the advert. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void peersLearnNewKeysThatHaveTheVersionOfAForgottenChange(int forgotten) {
    requireNonNull(z2.leader()).jumpClocks(0, 86_400_000);
    z2.operator.reopen().await();
    requireNonNull(z2.leader()).jumpClocks(0, -86_400_000);
    SimulatedSite.Backup backup = z2.backUp();
    for (int i = 0; i < forgotten; i++) {
      z2.operator.reopen().await();
    }
    seconds(1);
    z2.restoreUnnoticed(backup);

    z2.operator.rotateKeys().await();

    moveAndWait(z1, z2);
  }

  @Test
  void aDisputeIsCountedAgainstTheZoneThatBeganItsBranch() {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> headAtSink() == RecordType.ADMIT);

    z2.restoreUnnoticed(backup);
    z2.operator.call(Request.newBuilder().setClose(CloseRequest.getDefaultInstance())).await();
    verdicts.remove();

    assertThat(move.outcome()).isEqualTo(Outcome.DISPUTED);
    assertThat(info(z1).getLinksList())
        .filteredOn(it -> it.getDisputed() == 1)
        .extracting(LinkInfo::getZone)
        .containsExactly("z2");
  }

  @Test
  void aDisputedMoveKeepsItsOutcomeWhenTheTrueBranchArrivesAtItsEpoch() {
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap ofOthers = network.hold(it -> it.isAdvance() && !it.goes("z1", SINK));
    Network.Tap forgotten = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, 1, "z3", 0);
    until(() -> holds(z3));
    z3.operator.move(JOB, 2, "z2", 0);
    until(() -> holds(z2));
    Call move = z2.operator.move(JOB, 3, "z3", 0);
    until(() -> holds(z3));
    z1.restoreUnnoticed(backup);
    forgotten.remove();
    worker(z1).kill();
    z1.addWorker();
    until(() -> world.books.hasTaken(JOB, it -> it.getType() == RecordType.REASSIGN));
    ofOthers.remove();
    assertThat(move.outcome()).isEqualTo(Outcome.DISPUTED);
    moveAndWait(z1, z2);

    assertThat(move.again().outcome()).isEqualTo(Outcome.DISPUTED);
    assertPaysIn(z2);
  }

  @Test
  void aBackupThatLacksNothingIsNoRestore() {
    seconds(2);

    z1.restore(z1.backUp());

    moveAndWait(z1, z2);
    assertThat(info(z1).getRestored()).isEmpty();
  }

  @Test
  void aWorkerObeysAZoneThatHasLostOnlyElections() {
    long earlyTerm = z1.backUp().term();
    for (int term = 0; term < 3; term++) {
      z1.replaceLeader();
    }
    createJobs(z1, "before", 3, 1000);
    seconds(2);
    SimulatedSite.Backup late = z1.backUp();

    z1.restore(new SimulatedSite.Backup(late.rows(), late.log(), earlyTerm));

    for (int term = 0; term < 4; term++) {
      createJobs(z1, "term" + term, 1, 1000);
      z1.replaceLeader();
    }
  }

  @Test
  void afterAColdStartAZoneSealsNothingUntilItHasComparedAndItsJobsPay() {
    Network.Tap answers = network.hold(it -> it.to().equals("z1") && it.showsLastSeen());
    startCold(z1);

    Call move = z1.operator.move(JOB, "z2");
    seconds(5);

    assertThat(count(RecordType.SEAL)).as("Seals before the comparison").isZero();
    assertPaysIn(z1);
    answers.remove();
    assertThat(move.outcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  void anElectionWaitsForNoComparison() {
    var _ = network.hold(it -> it.to().equals("z1") && it.showsLastSeen());

    z1.replaceLeader();

    moveAndWait(z1, z2);
  }

  @Test
  void aDeposedLeaderDoesNotTakeItsSuccessorsCheckpointForARestore() {
    ZoneTerm deposed = z1.depose();
    z1.elect();

    z1.operator.create("later", "eu").await();
    z1.operator.rotateKeys().await();
    seconds(5);

    assertThat(deposed.notes).noneMatch(note -> note.contains("restored"));
    assertThat(info(z1).getRestored()).isEmpty();
  }

  @Test
  void nobodyCanMakeUpTheProofOfARestore() {
    z1.operator.rotateKeys().await();
    seconds(2);
    var record = new Forger("z1", z1.keys).after(z1.view().head(JOB), RecordType.RETIRE);
    var thief = new Keyring("z1", "thief");
    Certificate byRetiredKeys = new Forger("z1", z1.keys).certify(record).getCertificate();
    Certificate byOtherKeys =
        new Forger("z1", thief)
            .certify(record).getCertificate().toBuilder().setRosterVersion(2).build();
    Certificate ofAnotherZone = new Forger("z3", z3.keys).certify(record).getCertificate();
    long version = z1.view().advert().getVersion() + 1;
    List<LastSeen.Builder> lies =
        List.of(
            LastSeen.newBuilder().setCheckpoint(byRetiredKeys),
            LastSeen.newBuilder().setCheckpoint(byOtherKeys),
            LastSeen.newBuilder().setCheckpoint(byOtherKeys.toBuilder().setSize(-1)),
            LastSeen.newBuilder().setCheckpoint(ofAnotherZone),
            LastSeen.newBuilder().setRoster(thief.roster(9)),
            LastSeen.newBuilder().setRoster(z3.keys.roster(9)),
            LastSeen.newBuilder().setRoster(z1.foundingRoster),
            LastSeen.newBuilder().setRoster("nonsense"),
            LastSeen.newBuilder().setAdvertVersion(version).setAdvertTag(ByteString.EMPTY),
            LastSeen.newBuilder()
                .setAdvertVersion(version)
                .setAdvertTag(z1.view().advert().getTag()));

    for (LastSeen.Builder lie : lies) {
      z1.hearCall("z3", PeerCall.newBuilder().setPing(Ping.newBuilder().setLastSeen(lie)).build());
      answerNextProbeWith(lie);
    }

    seconds(1);
    assertThat(info(z1).getRestored()).isEmpty();
    moveAndWait(z1, z2);
  }

  private void answerNextProbeWith(LastSeen.Builder lie) {
    Network.Tap answers = network.hold(it -> it.goes(SINK, "z1") && it.showsLastSeen());
    awaitPacket(answers);
    answers.remove();
    Reply told =
        ((Reply) answers.packets().getFirst().body())
            .toBuilder().setAdvance(AdvanceReply.newBuilder().setLastSeen(lie)).build();
    z1.deliver(term -> term.leader().onSinkReply(0, told));
  }

  @Test
  void aZoneDoesNotCreateAgainWhatItHasForgotten() {
    z1.restoreUnnoticed(backUpAndCreate());

    assertRefused(z1.operator.create("later", "eu"), "has forgotten it");
    assertThat(z1.view().head("later").getEpoch()).isZero();
  }

  @Test
  void norSaysCreatedIfItsFirstCreateReachesTheSinkLate() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap first = network.hold(Packet::isAdvance);
    Call create = z1.operator.create("later", "eu");
    awaitPacket(first);
    first.remove();
    z1.restoreUnnoticed(backup);
    Network.Tap second = network.hold(Packet::isAdvance);
    until(() -> z1.view().holds("later"));

    first.deliver();
    seconds(1);
    second.deliver();

    assertRefused(create, "has forgotten it");
  }

  /** Only z2 knows that the job left z1 and paid, and it is silent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatIsRestoredAlongWithTheSinkPaysNoStepAgain(boolean hasOffsiteLog) {
    SimulatedSink sink = world.sinks.getFirst();
    if (hasOffsiteLog) {
      sink.setUpOffsiteLog();
      sink.replaceLeader();
      seconds(5);
    }
    List.of(SINK, "z1", "z2").forEach(site -> network.cut("z3", site));
    SimulatedSite.Backup oldSink = sink.backUp();
    SimulatedSite.Backup oldZone = z1.backUp();
    worker(z1).kill();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    worker(z2).pause();
    seconds(2);
    network.heal();
    List.of(SINK, "z1", "z3").forEach(site -> network.cut("z2", site));
    SimulatedSite.Backup wholeSink = sink.backUp();
    SimulatedSite.Backup wholeZone = z1.backUp();

    sink.restore(oldSink);
    z1.restore(oldZone);
    z1.addWorker();

    assertPaysNothingFor(60);
    network.heal();
    assertPaysNothingFor(10);
    z1.restore(wholeZone);
    sink.restore(wholeSink);
    worker(z2).resume();
    assertPaysIn(z2);
  }

  /** Returns the move. Only z1 has its Abort, which z2 signed with keys that it has replaced. */
  private Call returnUnderOldKeys(boolean isForced, Runnable afterRotation) {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap ofReceiver = network.hold(it -> it.isAdvance() && it.from().equals("z2"));
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = abortUnheard(verdicts);
    until(() -> headAtSink() == RecordType.SEAL);
    Network.Tap ofSender = network.hold(it -> it.isAdvance() && it.from().equals("z1"));
    verdicts.deliver();
    until(() -> holds(z1));
    if (isForced) {
      z2.restore(backup);
      z2.operator.forceNewKeys().await();
    } else {
      z2.restoreUnnoticed(backup);
      z2.operator.rotateKeys().await();
    }
    seconds(2);
    afterRotation.run();
    ofReceiver.remove();
    ofSender.remove();
    return move;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobReturnsThoughItsRestoredReceiverHasChangedItsKeys(boolean isForced) {
    Call move = returnUnderOldKeys(isForced, () -> {});

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
  }

  /** Only the job's last zone has z2's Admit and Seal, under keys that z2 has since replaced. */
  @ParameterizedTest
  @ValueSource(strings = {"z1", "z3"})
  void aJobPaysThoughAZoneOnItsWayForgotItAndChangedKeys(String last) {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, last);
    until(() -> count(RecordType.ADMIT) == 2);
    seconds(1);

    z2.restore(backup);
    z2.operator.rotateKeys().await();
    seconds(2);
    advances.remove();

    assertPaysIn(world.zone(last));
  }

  @Test
  void aReturnIsNotRefusedWhileTheSinkHasAnotherAbortThanItsOwn() {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap envelopes = network.record(Packet::isReclaim);
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = abortUnheard(verdicts);
    Network.Tap ofSender = network.hold(it -> it.isAdvance() && it.from().equals("z1"));
    verdicts.deliver();
    until(() -> holds(z1));
    z2.restoreUnnoticed(backup);
    z2.operator.rotateKeys().await();
    // A leader of 0.4.1 has the old keys retired without waiting for the sender.
    var _ = advance(z2, z2.keys.roster(2), List.of());
    envelopes.deliver();
    seconds(3);
    assertThat(requireNonNull(world.books.head(JOB)).getTimeMs())
        .isGreaterThan(world.lineages.of(JOB).getLast().getTimeMs());

    // A sender of 0.3.1 brings no older roster, so its Abort counts for nothing.
    var withoutRosters = ((Request) ofSender.packets().getLast().body()).getAdvance();
    assertThat(advance(z1, z1.foundingRoster, withoutRosters.getBundlesList()).getJobsList())
        .extracting(Advanced::getResult)
        .containsExactly(Advanced.Result.BEHIND);
    network.heal();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
  }

  @Test
  void anAbortUnderRevokedKeysCountsForNothing() {
    world.lineages.expectForks();
    var revoke = SetSiteRequest.newBuilder().setSite(z2.keys.revoking(1));
    Call move =
        returnUnderOldKeys(
            /* isForced= */ true,
            () ->
                assertThat(
                        callSink(
                                "z2", Caller.Role.OPERATOR, Request.newBuilder().setSetSite(revoke))
                            .hasSetSite())
                    .isTrue());

    seconds(10);

    assertThat(move.isAnswered()).isFalse();
    CustodyRecord back = requireNonNull(world.lineages.withHash(z1.view().head(JOB).getHash()));
    assertThat(back.getType()).isEqualTo(RecordType.RETURN);
    assertThat(world.books.hasTaken(JOB, back.getPrevious())).isFalse();
  }

  @Test
  void anOlderRosterCountsOnlyForAnAbortThatItsSenderBrings() {
    world.lineages.expectForks();
    z2.operator.create("own", "eu").await();
    var _ = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> headAtSink() == RecordType.SEAL);
    z2.operator.rotateKeys().await();
    seconds(2);
    var oldKeys = new Forger("z2", z2.keys);
    var abort = oldKeys.after(z1.view().head(JOB), RecordType.ABORT).setPeer("z1");
    var seal = oldKeys.seal(z2.view().head("own"), "z1", ByteString.EMPTY);
    world.lineages.onCommitted(HashedRecord.of(abort.build()));

    var present = abort.clone().setReason("by the present keys");
    world.lineages.onCommitted(HashedRecord.of(present.build()));
    var _ = advance(z2, new Forger("z2", z2.keys, 2).certify(present));

    bringUnderOldRoster("z3", oldKeys.certify(abort));
    bringUnderOldRoster("z1", oldKeys.certify(seal));
    bringUnderOldRoster("z1", oldKeys.verdict(z1.view().head(JOB), RecordType.ADMIT).getVerdicts());
    assertThat(world.books.head(JOB)).isEqualTo(present.build());
    assertThat(world.books.endedEpoch("own")).isZero();

    bringUnderOldRoster("z1", oldKeys.certify(abort));
    assertThat(world.books.head(JOB)).isEqualTo(abort.build());
  }

  @Test
  void retiredKeysAbortNoMove() {
    world.lineages.expectForks();
    z2.operator.rotateKeys().await();
    seconds(2);
    var _ = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> headAtSink() == RecordType.SEAL);
    var thief = new Forger("z2", z2.keys);
    var abort = thief.after(z1.view().head(JOB), RecordType.ABORT).setPeer("z1");
    world.lineages.onCommitted(HashedRecord.of(abort.build()));

    bringUnderOldRoster("z1", thief.certify(abort));

    assertThat(headAtSink()).as("the head after a forgery").isEqualTo(RecordType.SEAL);
  }

  @Test
  void retiredKeysAndASecondZoneCannotTakeAJobFromASoundZone() {
    world.lineages.expectForks();
    z2.operator.create("own", "eu").await();
    z2.operator.rotateKeys().await();
    seconds(2);
    var thief = new Forger("z2", z2.keys);
    var seal = thief.seal(z2.view().head("own"), "z1", ByteString.EMPTY);
    Head sealed = Succession.headAfter(null, HashedRecord.of(seal.build()));
    Bundle admit = new Forger("z1", z1.keys).verdict(sealed, RecordType.ADMIT).getVerdicts();

    bringUnderOldRoster("z1", thief.certify(seal), admit);

    assertThat(world.books.endedEpoch("own")).isZero();
  }

  /** The request says that it is z1's, whoever the caller is. */
  private void bringUnderOldRoster(String caller, Bundle... bundles) {
    var advance =
        AdvanceRequest.newBuilder()
            .setZone("z1")
            .setRoster(z1.foundingRoster)
            .addAllBundles(List.of(bundles))
            .addOtherRosters(z2.foundingRoster);
    assertThat(
            callSink(caller, Caller.Role.PEER, Request.newBuilder().setAdvance(advance))
                .hasAdvance())
        .isTrue();
  }

  private Reply callSink(String site, Caller.Role role, Request.Builder request) {
    return new Call(world, world.sinks.getFirst(), new Caller(site, role, "1"), request.build())
        .await();
  }
}

package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.DrainPlan;
import custody.api.Head;
import custody.api.JobCopy;
import custody.api.JobInfo;
import custody.api.MoveReply.Outcome;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.RecoverZoneRequest;
import custody.api.Request;
import custody.api.RetireJobRequest;
import custody.api.UndoDrainRequest;
import custody.api.ZoneInfo;
import custody.core.Format;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.Succession;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Z4: a zone that was restored from a backup is recovered. */
class RecoveredZoneTest extends Script {

  private static ZoneInfo info(SimulatedZone zone) {
    return zone.operator.getZone().await().getGetZone();
  }

  private static JobInfo job(SimulatedZone zone, String job) {
    return zone.operator.getJob(job).await().getGetJob();
  }

  private static String refusal(Call call) {
    return call.await().getRefusal().getMessage();
  }

  private RecordType headAtSink() {
    return requireNonNull(world.books.head(JOB)).getType();
  }

  private static void restartWorker(SimulatedZone zone) {
    worker(zone).kill();
    zone.addWorker();
  }

  private void restore(SimulatedZone zone, SimulatedSite.Backup backup) {
    zone.restore(backup);
    restartWorker(zone);
    until(() -> zone.view().hasLoggedRestore());
  }

  private void recover(SimulatedZone zone) {
    zone.operator.recover();
    until(() -> !zone.view().recovery().getSearching());
    assertThat(info(zone).getRestored()).isEmpty();
  }

  private void restoreToBeforeARestart() {
    SimulatedSite.Backup backup = z1.backUp();
    restartWorker(z1);
    seconds(40);
    restore(z1, backup);
  }

  @Test
  void everyJobPaysAgainAndTheZoneCanBeDrained() {
    List<String> jobs = createJobs(z1, "eu", 600, 10_000);
    restoreToBeforeARestart();

    recover(z1);

    jobs.stream().limit(3).forEach(this::awaitPayment);
    assertThat(info(z1).getRecovery().getResumedJobs()).isEqualTo(601);
    assertThat(job(z1, JOB).getLabelsMap()).containsEntry("region", "eu");
    z1.operator.drain(DrainPlan.newBuilder().setId("out"));
    assertThat(awaitEnd(z1, "out").getLeftJobsList()).isEmpty();
    assertThat(z1.view().countHeld()).isZero();
    seconds(61);
    assertThat(z2.view().alarms()).isEmpty();
    assertThat(z2.view().witnessedSize("z1")).isEqualTo(z1.view().treeSize());
    assertThat(info(z1).getRestored()).isEmpty();
  }

  /** No record began the stay of a job that the recovery resumed. */
  @Test
  void aDrainIntoItCanBeUndone() {
    moveAndWait(z1, z2);
    SimulatedSite.Backup backup = z2.backUp();
    restartWorker(z2);
    seconds(40);
    restore(z2, backup);
    recover(z2);
    z1.operator.create("drained", "eu").await();
    z1.operator.drain(DrainPlan.newBuilder().setId("out").addTo("z2"));
    assertThat(awaitEnd(z1, "out").getDrain().getMoved()).isOne();
    z1.operator.reopen().await();
    seconds(3);

    var undo = UndoDrainRequest.newBuilder().setId("back");
    undo.getDrainBuilder().setZone("z1").setId("out");
    z2.operator.call(Request.newBuilder().setUndoDrain(undo)).await();

    assertThat(awaitEnd(z2, "back").getDrain().getMoved()).isOne();
    assertPaysIn(z2);
  }

  @Test
  void itsPeersEndTheAlarmsThatItCausedBeforeItNoticed() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    seconds(40);
    z1.restoreUnnoticed(backup);
    within(61_000, () -> !z2.view().alarms().isEmpty());

    recover(z1);

    seconds(61);
    assertThat(z2.view().alarms()).isEmpty();
    assertThat(z2.view().witnessedSize("z1")).isEqualTo(z1.view().treeSize());
  }

  /** Two changes in one millisecond also put an advert's version ahead of the clock. */
  @Test
  void andLearnOfTheRecoveryThoughAForgottenAdvertHadAHigherVersion() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    requireNonNull(z1.leader()).jumpClocks(0, 86_400_000);
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    requireNonNull(z1.leader()).jumpClocks(0, -86_400_000);
    seconds(40);
    restore(z1, backup);
    z1.operator.forceNewKeys().await();
    seconds(5);

    z1.operator.beginRecovery().await();
    seconds(61);

    assertThat(z2.view().alarms()).isEmpty();
    assertThat(z2.view().witnessedSize("z1")).isEqualTo(z1.view().treeSize());
    z2.operator.create("other", "eu").await();
    assertThat(z2.operator.move("other", "z1").outcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  @StartsWithFormat(sites = "z1")
  void aRestoreThatWasNotedAtFormat4EndsForLaterLeadersToo() {
    restoreUnfinalized();
    z1.finalizeFormat();
    z1.replaceLeader();
    until(() -> z1.view().hasLoggedRestore());
    z1.replaceLeader();

    recover(z1);
    z1.replaceLeader();

    assertThat(info(z1).getRestored()).isEmpty();
  }

  private void restoreUnfinalized() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    z1.restore(backup);
    until(() -> z1.view().isRestored());
    seconds(1);
  }

  @Test
  void itNeedsARestoreNewKeysAndThePresentPolicy() {
    assertThat(refusal(z1.operator.beginRecovery())).contains("no sign that it was restored");
    restoreToBeforeARestart();
    assertThat(refusal(z1.operator.beginRecovery())).contains("needs new signing keys");
    Call early = z1.operator.setPolicy(Policy.newBuilder().setEnter("false"));
    assertThat(refusal(early)).contains("restored");
    z1.operator.forceNewKeys().await();
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();

    Call stale =
        z1.operator.call(
            Request.newBuilder().setRecoverZone(RecoverZoneRequest.getDefaultInstance()));

    assertThat(refusal(stale)).contains("the policy is now version 1");
    assertPaysNothingFor(20);
  }

  @Test
  @StartsWithFormat(sites = "z1")
  void andAZoneThatIsFinalized() {
    assertThat(refusal(z1.operator.beginRecovery())).contains("finalized");
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z1")
  void aRestoreFromBeforeThatNeedsNewKeysToo() {
    restoreToBeforeARestart();
    z1.finalizeFormat();
    seconds(2);

    assertThat(refusal(z1.operator.beginRecovery())).contains("needs new signing keys");
    recover(z1);
    assertPaysIn(z1);
  }

  @Test
  void aSilentPeerNeitherHoldsItUpNorKeepsItsOldKeysInForce() {
    world.lineages.expectForks();
    restoreToBeforeARestart();
    world.sites().forEach(site -> network.cut("z3", site.name));
    Head head = Succession.headAfter(null, HashedRecord.of(requireNonNull(world.books.head(JOB))));
    var originalDisks = new Forger("z1", z1.keys);
    var rival = originalDisks.after(head, RecordType.REASSIGN).setReason("on the original disks");
    Network.Tap records = network.hold(Packet::isAdvance);

    z1.operator.recover();
    until(() -> !z1.view().isRestored());
    records.remove();
    var _ = advance(z1, originalDisks.certify(rival));

    assertThat(world.books.head(JOB)).isNotEqualTo(rival.build());
    records.deliver();
    seconds(20);
    assertThat(info(z1).getRestored()).isEmpty();
    assertThat(info(z1).getRecovery().getWaitingForList()).containsExactly("z3");
    assertPaysIn(z1);
  }

  @Test
  void itsRecoveryAndItsOldKeysEndAfterEveryRecordThatItHasForgotten() {
    SimulatedSite.Backup backup = z1.backUp();
    requireNonNull(z1.leader()).jumpClocks(0, 86_400_000);
    moveAndWait(z1, z2);
    long sealedMs = world.lineages.of(JOB).get(1).getTimeMs();
    restore(z1, backup);
    seconds(1);

    assertThat(z1.operator.forceNewKeys().await().getSetRoster().getLatestTimeMs())
        .isGreaterThanOrEqualTo(sealedMs);
    recover(z1);

    assertThat(z1.view().recovery().getTimeMs()).isGreaterThanOrEqualTo(sealedMs);
  }

  @Test
  void aSlowClockDoesNotBackdateItsRecovery() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    restore(z1, backup);
    requireNonNull(z1.leader()).jumpClocks(0, -600_000);
    seconds(10);
    long beganMs = World.START_OF_TIME_MS + world.time.nowMs();

    recover(z1);

    assertThat(z1.view().recovery().getTimeMs()).isGreaterThan(beganMs - 1000);
  }

  @Test
  void aJobThatItResumesIsEvictedIfTheStayRuleForbidsIt() {
    z1.operator.setStandbys(0, "z3").await();
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "us").await();
    until(() -> z3.view().hasStateOf("later"));
    restore(z1, backup);
    z1.operator.forceNewKeys().await();
    var stay = Policy.newBuilder().setStay("labels.region != 'us'");
    assertThat(z1.operator.setPolicy(stay).await().hasRefusal()).isFalse();
    seconds(5);

    recover(z1);

    until(() -> z2.view().holds("later") || z3.view().holds("later"));
    awaitPayment("later");
  }

  @Test
  void aSecondRestoreNeedsASecondRecovery() {
    restoreToBeforeARestart();
    recover(z1);
    restoreToBeforeARestart();

    assertThat(refusal(z1.operator.beginRecovery())).contains("needs new signing keys");
    assertPaysNothingFor(20);
    recover(z1);
    assertPaysIn(z1);
  }

  @Test
  void itSaysThatItCannotCompareTheRepeatOfACreateThatItHasForgotten() {
    SimulatedSite.Backup backup = z1.backUp();
    Call create = z1.operator.create("later", "eu");
    create.await();
    assertThat(z1.operator.move("later", "z2").outcome()).isEqualTo(Outcome.DONE);
    restore(z1, backup);
    recover(z1);
    seconds(61);
    assertThat(z2.operator.move("later", "z1").outcome()).isEqualTo(Outcome.DONE);

    assertThat(create.again().await().getCreateJob().getUncompared()).isTrue();
    assertThat(z1.operator.create("later", "us").await().getCreateJob().getUncompared()).isFalse();
  }

  @Test
  void aJobKeepsAPauseThatTheZoneHasForgotten() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.live().setPaused(JOB, true).await();
    restore(z1, backup);

    recover(z1);

    assertPaysNothingFor(20);
    z1.operator.live().setPaused(JOB, false).await();
    assertPaysIn(z1);
  }

  @Test
  void jobsThatLeftOrRetiredAreLetGoAndErasedAndMayComeBack() {
    z1.operator.create("retired", "eu").await();
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.operator.retire("retired").await();
    restore(z1, backup);
    int records = world.lineages.count();

    recover(z1);

    assertThat(world.lineages.count()).isEqualTo(records);
    assertThat(job(z1, JOB).getStatus()).isEqualTo(JobInfo.Status.DEPARTED);
    assertThat(job(z1, "retired").getStatus()).isEqualTo(JobInfo.Status.RETIRED);
    until(() -> !z1.view().hasStateOf(JOB) && !z1.view().hasStateOf("retired"));
    moveAndWait(z2, z1);
    assertPaysIn(z1);
  }

  @Test
  void aJobWithNoStateAnywhereIsLostAndCanBeRetired() {
    SimulatedSite.Backup backup = z2.backUp();
    moveAndWait(z1, z2);
    seconds(2);
    restore(z2, backup);

    recover(z2);

    assertThat(info(z2).getLost()).isEqualTo(1);
    assertThat(job(z2, JOB).getStatus()).isEqualTo(JobInfo.Status.LOST);
    assertThat(z2.operator.move(JOB, "z3").outcome()).isEqualTo(Outcome.FORBIDDEN);
    z2.operator.drain(DrainPlan.newBuilder().setId("out"));
    assertThat(awaitEnd(z2, "out").getLeftJobs(0).getReason()).contains("state was lost");
    // As the client asks, with the epoch at which it has found the job.
    var retire = RetireJobRequest.newBuilder().setJob(JOB).setEpoch(job(z2, JOB).getEpoch());
    Call call = z2.operator.call(Request.newBuilder().setRetireJob(retire));
    assertThat(call.await().getRetireJob().getRetired()).isTrue();
    assertThat(headAtSink()).isEqualTo(RecordType.RETIRE);
    assertThat(info(z2).getLost()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"z1", "sink"})
  void aForgottenJobStartsFromItsStandbysCopyOnceThatZoneIsBack(String cutFrom) {
    z1.operator.setStandbys(0, "z3").await();
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.createLive("later", "eu", 1000).await();
    until(() -> z3.view().hasStateOf("later"));
    network.cut(cutFrom, "z3");
    restore(z1, backup);

    z1.operator.recover();
    seconds(30);

    assertThat(info(z1).getRecovery().getWaitingForList()).containsExactly("z3");
    assertPaysIn(z1);
    z1.replaceLeader();
    network.heal();
    until(() -> !z1.view().recovery().getSearching());
    assertThat(info(z1).getLost()).isZero();
    awaitPayment("later");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  @StartsWithFormat(number = 6, sites = SINK)
  void aFirstStateFromBeforeFormat7IsCheckedAgainstASealHoweverFarBack(int restarts) {
    SimulatedSite.Backup backup = z2.backUp();
    createAJobAndThenFinalizeTheSink();
    // So that the Seal has the stored state.
    worker(z1).kill();
    assertThat(z1.operator.move("old", "z2").outcome()).isEqualTo(Outcome.DONE);
    for (int i = 0; i < restarts; i++) {
      long epoch = requireNonNull(world.books.head("old")).getEpoch();
      restartWorker(z2);
      until(() -> requireNonNull(world.books.head("old")).getEpoch() > epoch);
    }
    restore(z2, backup);

    recover(z2);

    assertThat(info(z2).getLost()).as("the lost jobs").isZero();
  }

  @Test
  @StartsWithFormat(number = 6, sites = SINK)
  void orAgainstTheZonesOwnCreate() {
    createAJobAndThenFinalizeTheSink();
    network.cut("z2", "z3");
    network.cut("z1", "z3");
    assertThat(z1.operator.move("old", "z2").outcome()).isEqualTo(Outcome.DONE);
    z1.operator.setStandbys(0).await();
    z2.operator.setStandbys(0).await();
    within(300_000, () -> !z1.view().hasStateOf("old"));
    SimulatedSite.Backup backup = z1.backUp();
    assertThat(z2.operator.move("old", "z1").outcome()).isEqualTo(Outcome.DONE);
    within(300_000, () -> !z2.view().hasStateOf("old"));
    restore(z1, backup);
    network.heal();

    recover(z1);

    assertThat(info(z1).getLost()).as("the lost jobs").isZero();
    assertThat(z1.view().holds("old")).isTrue();
  }

  @Test
  @StartsWithFormat(number = 6, sites = SINK)
  void orStartsItsJobAgainThoughNoRecordSinceHasItsHash() {
    SimulatedSite.Backup backup = z1.backUp();
    createAJobAndThenFinalizeTheSink();
    restore(z1, backup);

    recover(z1);

    assertThat(info(z1).getLost()).as("the lost jobs").isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"z2", "z3"})
  @StartsWithFormat(number = 6, sites = SINK)
  void aFalseFirstStatePaysNothingAndIsTakenOnlyFromAStandby(String liar) {
    SimulatedSite.Backup backup = z1.backUp();
    createAJobAndThenFinalizeTheSink();
    restore(z1, backup);
    JobCopy loot =
        JobCopy.newBuilder()
            .setJob("old")
            .setState(PayingJob.loot())
            .setStateHash(Hashes.state(ByteString.EMPTY, PayingJob.loot()))
            .build();
    Network.Tap asked =
        network.hold(it -> it.body() instanceof PeerCall call && call.getCopies().hasFetch());
    z1.operator.recover();
    until(() -> asked.packets().stream().anyMatch(it -> it.to().equals(liar)));
    var lie = PeerAnswer.newBuilder();
    lie.getCopiesBuilder()
        .addFetched(loot)
        .addStandbyNotes(z1.keys.nextStandbyNote(List.of("z3"), 0));

    asked.packets().stream()
        .filter(it -> it.to().equals(liar))
        .forEach(it -> z1.hearAnswer(liar, lie.setId(((PeerCall) it.body()).getId()).build()));
    seconds(10);

    assertThat(z1.view().holds("old")).as("z1 took it").isEqualTo(liar.equals("z3"));
    assertThat(world.books.steps("old")).isOne();
    asked.remove();
    z1.operator.retire("old").await();
  }

  /** The sink keeps neither its Create nor its step's hash. z3 has its first state. */
  private void createAJobAndThenFinalizeTheSink() {
    z1.operator.create("old", "eu", 3_600_000, PayingJob.FOR_EVER).await();
    until(() -> world.books.steps("old") > 0);
    world.sinks.getFirst().finalizeFormat(new Format(7));
    seconds(2);
    z1.operator.setStandbys(0, "z3").await();
    z2.operator.setStandbys(0, "z3").await();
    until(() -> z3.view().hasStateOf("old"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenSealIsReclaimed(boolean wasAborted) {
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap lost = network.hold(it -> it.isVerdict() || (it.isEnvelope() && !it.isReclaim()));
    z1.operator.move(JOB, "z2");
    until(() -> headAtSink() == RecordType.SEAL);
    if (wasAborted) {
      z1.operator.abort(JOB);
      until(() -> headAtSink() == RecordType.ABORT);
    }
    restore(z1, backup);
    lost.remove();

    recover(z1);

    assertPaysIn(z1);
    assertThat(world.books.hasTaken(JOB, it -> it.getType() == RecordType.RETURN)).isTrue();
  }

  /** Only the sink still has the Abort, and the Return that z1 has forgotten. */
  @Test
  void aSealThatWasAbortedIsSettledThoughItsReceiverNeverAnswersAgain() {
    Network.Tap lost = network.hold(it -> it.isEnvelope() && !it.isReclaim());
    z1.operator.move(JOB, "z2");
    until(() -> headAtSink() == RecordType.SEAL);
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.abort(JOB);
    until(() -> headAtSink() == RecordType.RETURN);
    lost.remove();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    restore(z1, backup);

    recover(z1);

    within(120_000, () -> z1.view().unsettledSeals().isEmpty());
    assertPaysIn(z1);
    envelopes.remove();
  }

  /** The job comes back on the branch of the forgotten Seal, but the sink takes the second. */
  @Test
  void aSealThatItStillHasIsNotSealedTwice() {
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap forgotten = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z2.operator.move(JOB, "z1");
    until(() -> z2.view().isUnsettled(JOB));
    Network.Tap ofZ2 = network.hold(it -> it.isAdvance() && !it.from().equals("z1"));
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.restoreUnnoticed(backup);
    forgotten.remove();
    z1.operator.move(JOB, "z3");
    until(() -> headAtSink() == RecordType.SEAL);
    Network.Tap toZ3 = network.hold(it -> it.isEnvelope() && it.from().equals("z1"));
    envelopes.remove();
    until(() -> z1.view().disputes(JOB));
    ofZ2.remove();

    z1.operator.recover();
    seconds(5);
    toZ3.remove();
    verdicts.remove();

    until(() -> !z1.view().recovery().getSearching());
    awaitPayment(JOB);
  }

  /** The second verdict puts the job in dispute at its sender, which has its only state. */
  @Test
  void aForgottenAdmitEndsWithTheJobPayingAndNoDispute() {
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    until(() -> headAtSink() == RecordType.ADMIT);
    z1.operator.abort(JOB);
    seconds(1);
    z2.restoreUnnoticed(backup);
    verdicts.remove();
    until(() -> z1.view().disputes(JOB));

    recover(z2);

    assertPaysIn(z2);
    until(() -> !z1.view().hasStateOf(JOB));
    assertThat(info(z1).getDisputed()).isZero();
  }

  /** The long wait puts the follower's crash, half way through the log, before the recovery. */
  @Test
  void replicasAgreeAboutADisputedJobWhoseSealIsUnsettled() {
    z1.operator.setStandbys(0, "z3").await();
    until(() -> z1.view().standbyOf(JOB).equals("z3"));
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.restoreUnnoticed(backup);
    var _ = network.hold(Packet::isEnvelope);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z3");
    until(() -> z1.view().isUnsettled(JOB));
    advances.deliver();
    until(() -> z1.view().disputes(JOB));
    seconds(120);

    z1.operator.recover();
    seconds(3);

    z1.checkReplay();
  }

  /** The sink ignores the forgotten Seal, whose keys have been replaced. */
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
    restartWorker(z1);
    until(() -> headAtSink() == RecordType.REASSIGN);
    long position = requireNonNull(world.books.head(JOB)).getPosition();
    restartWorker(z1);
    until(() -> requireNonNull(world.books.head(JOB)).getPosition() > position);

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

  @Test
  void aRefusedCreateThatABackupBringsBackLeavesNoDispute() {
    bringBackARefusedCreate();

    assertThat(info(z1).getDisputed()).isZero();
    assertThat(z1.view().hasStateOf("refused")).isFalse();
    assertThat(world.books.steps("refused")).isZero();
    // A second Create in its tree would be a fork.
    assertThat(refusal(z1.operator.create("refused", "eu"))).contains("in another zone");
    z2.operator.create("refused", "eu").await();
    assertThat(z2.operator.move("refused", "z1").outcome()).isEqualTo(Outcome.DONE);
    awaitPayment("refused");
  }

  private void bringBackARefusedCreate() {
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false").setStay("false")).await();
    SimulatedSite.Backup refusing = z1.backUp();
    z1.operator.setPolicy(Policy.newBuilder()).await();
    Network.Tap advances = network.hold(Packet::isAdvance);
    Call create = z1.operator.create("refused", "eu");
    awaitPacket(advances);
    until(() -> z1.view().holds("refused"));
    SimulatedSite.Backup withCreate = z1.backUp();
    z1.restoreUnnoticed(refusing);
    advances.remove();
    assertThat(refusal(create)).isNotEmpty();
    z1.restoreUnnoticed(withCreate);
    until(() -> z1.view().disputes("refused"));
    recover(z1);
  }

  @Test
  void theStateOfASecondCreateNeverRuns() {
    createAJobTwice();

    recover(z1);

    assertThat(job(z1, "twice").getStatus()).isEqualTo(JobInfo.Status.LOST);
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z1")
  void evenIfNeitherCreateHasASaltTag() {
    createAJobTwice();
    z1.finalizeFormat();
    seconds(2);

    recover(z1);

    assertThat(job(z1, "twice").getStatus()).isEqualTo(JobInfo.Status.LOST);
  }

  private void createAJobTwice() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap first = network.hold(Packet::isAdvance);
    z1.operator.create("twice", "eu");
    awaitPacket(first);
    first.remove();
    z1.restoreUnnoticed(backup);
    Network.Tap second = network.hold(Packet::isAdvance);
    until(() -> z1.view().holds("twice"));
    first.deliver();
    seconds(1);
    second.deliver();
    until(() -> z1.view().disputes("twice"));
  }
}

package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.CopyCall;
import custody.api.CopyReport;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.JobCopies;
import custody.api.JobCopy;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.Protection;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.core.rows.CopyRow;
import custody.lineage.Hashes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies are made, follow their jobs, and are erased only once they have been replaced. */
final class StandbyCopiesTest extends Script {
  private static final String ONLY_US = "labels.region == 'us'";

  @Test
  void copiesAreSpreadOverTheStandbysThatEachJobsRulesAllow() {
    z3.operator.setPolicy(Policy.newBuilder().setStay(ONLY_US)).await();
    z1.operator.setPolicy(Policy.newBuilder().setLeave("labels.region != 'ch'")).await();
    List<String> us = createJobs(z1, "us", 20, 60_000);
    List<String> eu = createJobs(z1, "eu", 5, 60_000);
    String swiss = createJobs(z1, "ch", 1, 60_000).getFirst();
    z1.operator.setStandbys(0, "z2", "z3").await();
    seconds(8);

    assertThat(us.stream().map(z1.view()::standbyOf).distinct())
        .containsExactlyInAnyOrder("z2", "z3");
    assertThat(eu).allMatch(job -> z2.view().copy(job) != null && z3.view().copy(job) == null);
    Protection protection = protection();
    assertThat(protection.getProtectedJobs()).isEqualTo(26);
    assertThat(protection.getForbiddenJobs()).isOne();
    assertThat(protection.getWaitingJobs()).isZero();
    assertThat(protection.getKnownToSink()).isTrue();
    assertThat(z1.operator.getJob(swiss).await().getGetJob().getUnprotected())
        .startsWith("z2 is forbidden by the leave rule of z1's policy 1");
  }

  @Test
  void aZoneThatNamesNoStandbySendsNothingAboutCopies() {
    Network.Tap calls =
        network.record(packet -> !copyCall(packet).equals(CopyCall.getDefaultInstance()));
    moveAndWait(z1, z2);
    seconds(70);
    assertThat(calls.packets()).isEmpty();
    assertThat(PayingJob.countStatesIn(z1.store())).isZero();
  }

  @Test
  void aCopyFollowsCheckpointsAndOutlastsAReassign() {
    protectIn(z2);
    worker(z1).kill();
    z1.addWorker();
    until(() -> count(RecordType.REASSIGN) == 1);
    assertThat(z1.view().standbyOf(JOB)).isEqualTo("z2");

    within(150_000, () -> requireNonNull(z2.view().copy(JOB)).getStep() >= 100);
  }

  @Test
  void aCopyIsMadeAgainIfTheNoteIsClearedAndRestoredAtOnce() {
    protectIn(z2);
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());
    String job = createJobs(z1, "eu", 1, 86_400_000).getFirst();
    awaitPacket(copies);
    z1.operator.setStandbys(0).await();
    copies.deliver();
    world.time.runFor(250);

    z1.operator.setStandbys(0, "z2").await();
    seconds(10);

    assertThat(z1.view().standbyOf(job)).isEqualTo("z2");
  }

  @Test
  void copiesLeaveADrainedStandbyAndNoJobIsUnprotectedMeanwhile() {
    List<String> jobs = createJobs(z1, "eu", 20, 86_400_000);
    z1.operator.setStandbys(0, "z2", "z3").await();
    seconds(8);
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());

    z2.operator.drain(DrainPlan.newBuilder().setId("night")).await();

    // Longer than a holder tries to replace a copy that it has withdrawn.
    seconds(150);
    assertThat(protection().getProtectedJobs()).isEqualTo(21);
    assertThat(z2.view().copies()).isNotEmpty();
    copies.deliver();
    until(() -> z2.view().copies().isEmpty());
    assertThat(jobs).allMatch(job -> z3.view().copy(job) != null);
    assertThat(createJobs(z1, "us", 6, 86_400_000))
        .allSatisfy(job -> until(() -> z1.view().standbyOf(job).equals("z3")));
    assertThat(protection().getStandbys(0).getShortfall()).isEmpty();
  }

  @Test
  void aDrainedStandbyKeepsTheCopiesThatHaveNowhereElseToGo() {
    protectIn(z2);

    z2.operator.drain(DrainPlan.newBuilder().setId("night")).await();
    seconds(150);

    assertThat(hasCopy(z2)).isTrue();
    assertThat(protection().getStandbys(0).getShortfall()).isEqualTo("is closed to arrivals");
  }

  @Test
  void theBiggestStateIsCopied() {
    protectIn(z2);
    z1.operator.create("big", "eu", 3_600_000, PayingJob.FOR_EVER, Limits.STATE_BYTES).await();
    until(() -> z1.view().standbyOf("big").equals("z2"));
    assertThat(requireNonNull(z2.view().copy("big")).getState().getBytes())
        .isEqualTo(Limits.STATE_BYTES);
  }

  @Test
  void aSenderAndItsStandbyKeepTheStateUntilTheReceiverHasItsOwnCopy() {
    protectIn(z3);
    z2.operator.setStandbys(0, "z3").await();
    seconds(2);
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());
    moveAndWait(z1, z2);
    seconds(90);
    assertThat(hasCopy(z1) && hasCopy(z3)).as("both keep the state").isTrue();

    copies.deliver();
    until(() -> !hasCopy(z1));
    assertThat(requireNonNull(z3.view().copy(JOB)).getHolder()).isEqualTo("z2");
    assertThat(PayingJob.countStatesIn(z1.store())).isZero();
  }

  @Test
  void theLastCopiesStayForAsLongAsTheHoldersStandbyIsSilent() {
    protectIn(z2);
    z2.operator.setStandbys(0, "z3").await();
    seconds(2);
    network.cut("z2", "z3");
    moveAndWait(z1, z2);

    seconds(400);

    assertThat(hasCopy(z1)).isTrue();
    assertThat(z2.operator.getJob(JOB).await().getGetJob().getUnprotected())
        .isEqualTo("z3 is silent");
  }

  @Test
  void aStandbyThatReturnsErasesNoCopyUntilTheNextIsStored() {
    String job = protectASleeperInZ2();
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());
    network.cut("z1", "z2");
    within(150_000, () -> z1.view().standbyOf(job).isEmpty());

    network.heal("z1", "z2");
    seconds(200);

    assertThat(zonesWithACopyOf(job)).containsExactly("z2");
    copies.deliver();
  }

  @Test
  void norDoesAStandbyThatWasReplaced() {
    String job = protectASleeperInZ2();
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());

    z1.operator.setStandbys(0, "z3").await();
    seconds(300);

    assertThat(zonesWithACopyOf(job)).containsExactly("z2");
    copies.deliver();
    until(() -> zonesWithACopyOf(job).equals(List.of("z3")));
  }

  @Test
  void aLastCopyThatTheRulesBarIsErasedAfterTwoMinutes() {
    moveOneWayToAZoneThatCannotCopy();

    seconds(110);
    assertThat(hasCopy(z1)).isTrue();
    until(() -> !hasCopy(z1));
  }

  @Test
  void aJumpOfTheHoldersClockDoesNotUseUpThoseMinutes() {
    moveOneWayToAZoneThatCannotCopy();
    seconds(2);

    requireNonNull(z2.leader()).jumpClocks(600_000, 0);
    seconds(60);

    assertThat(hasCopy(z1)).isTrue();
  }

  private void moveOneWayToAZoneThatCannotCopy() {
    protectIn(z2);
    z2.operator.setStandbys(0, "z3").await();
    z2.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z1'")).await();
    seconds(2);
    network.cut("z2", "z3");
    moveAndWait(z1, z2);
  }

  @Test
  void noTimerErasesWhileTheHolderIsSilent() {
    protectIn(z3);
    z2.operator.setStandbys(0, "z3").await();
    seconds(2);
    moveAndWait(z1, z2);
    network.cut("z2", "z1");
    network.cut("z2", "z3");
    seconds(400);
    assertThat(hasCopy(z1) && hasCopy(z3)).isTrue();
  }

  @Test
  void anEvictionKeepsNoState() {
    protectIn(z3);
    z2.operator.setStandbys(0, "z3").await();
    z3.operator.setStandbys(0, "z2").await();
    seconds(2);
    z1.operator.setPolicy(Policy.newBuilder().setStay(ONLY_US)).await();
    until(() -> z1.view().hasHeardAdmit(JOB, 1));
    assertThat(hasCopy(z1)).isFalse();
  }

  @Test
  void norDoesAMoveByNameOfAJobThatTheStayRuleForbids() {
    protectIn(z3);
    z2.operator.setStandbys(0, "z3").await();
    List.of("z2", "z3").forEach(zone -> network.cut("z1", zone));
    seconds(5);
    z1.operator.setPolicy(Policy.newBuilder().setStay(ONLY_US)).await();
    z1.operator.updateDrain("policy-1", DrainInfo.State.PAUSED).await();
    network.heal();
    network.cut("z2", "z3");

    moveAndWait(z1, z2);

    within(15_000, () -> !hasCopy(z1));
    z1.operator.updateDrain("policy-1", DrainInfo.State.RUNNING).await();
  }

  @Test
  @StartsWithFormat(number = 4, sites = "z2")
  void aCopyIsErasedOnceItsJobHasGoneToAZoneThatIsNotFinalized() {
    nameStandbyBeforeAnOldZoneJoined(z1, "z3");
    until(() -> z1.view().standbyOf(JOB).equals("z3"));
    Network.Tap calls =
        network.record(packet -> packet.to().equals("z2") && copyCall(packet).hasReport());
    moveAndWait(z1, z2);
    assertThat(hasCopy(z1)).isFalse();
    until(() -> !hasCopy(z3));
    assertThat(calls.packets()).isEmpty();
  }

  @Test
  void aRetiredJobIsErasedEverywhereOnceTheSinkHasTheRetire() {
    protectIn(z2);
    List.of("z1", "z2", "z3").forEach(zone -> network.cut(zone, SINK));
    z1.operator.retire(JOB);
    seconds(90);
    assertThat(hasCopy(z1) && hasCopy(z2)).isTrue();

    network.heal();
    until(() -> !hasCopy(z1) && !hasCopy(z2));
  }

  @Test
  void aStandbyThatANewRuleBarsKeepsItsCopyUntilAnotherHasOne() {
    protectIn(z2);
    z1.operator.setStandbys(0, "z2", "z3").await();
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());
    z2.operator.setPolicy(Policy.newBuilder().setStay(ONLY_US)).await();
    seconds(90);
    assertThat(protection().getWaitingJobs()).isOne();
    assertThat(hasCopy(z2)).isTrue();

    copies.deliver();
    until(() -> hasCopy(z3) && !hasCopy(z2));
    assertThat(lineage()).isEqualTo("z1 CREATE");
  }

  @Test
  void aCopyThatCrossesTheStandbysNewRuleIsNeverLogged() {
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());
    z1.operator.setStandbys(0, "z2").await();
    awaitPacket(copies);
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US)).await();
    seconds(1);
    copies.deliver();
    seconds(3);
    assertThat(hasCopy(z2)).isFalse();
    assertThat(protection().getForbiddenJobs()).isOne();
  }

  @Test
  void aLateCopyIsSweptAwayAfterItWasWithdrawn() {
    Network.Tap copies = network.record(packet -> copyCall(packet).hasStore());
    protectIn(z2);
    z1.operator.setStandbys(0, "z2", "z3").await();
    z1.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z2'")).await();
    until(() -> !hasCopy(z2));
    z1.operator.setPolicy(Policy.newBuilder()).await();
    seconds(20);

    copies.deliver();
    until(() -> hasCopy(z2));
    within(90_000, () -> !hasCopy(z2));
  }

  @Test
  void soIsOneThatARuleBarsIfTheStandbyHadNotHeardThatRule() {
    Network.Tap late = network.hold(it -> it.goes("z1", "z2") && copyCall(it).hasStore());
    z1.operator.setStandbys(0, "z2").await();
    awaitPacket(late);
    z1.operator.setStandbys(0, "z2", "z3").await();
    seconds(1);
    Network.Tap adverts =
        network.hold(it ->
            it.goes("z1", "z2")
                && it.body() instanceof PeerAnswer answer
                && answer.getPong().hasAdvert());
    z1.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z2'")).await();
    until(() -> hasCopy(z3));

    late.deliver();
    until(() -> hasCopy(z2));
    adverts.remove();

    within(90_000, () -> !hasCopy(z2));
  }

  @Test
  void aStandbyThatHasHeardTheRuleRefusesTheLateCopy() {
    Network.Tap copies = network.record(packet -> copyCall(packet).hasStore());
    protectIn(z2);
    z1.operator.setStandbys(0, "z2", "z3").await();
    z1.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z2'")).await();
    until(() -> !hasCopy(z2));

    copies.deliver();

    assertThat(world.time.runUntil(() -> hasCopy(z2), 1, 10_000)).isFalse();
  }

  @Test
  void aRepeatedCreateOfAJobThatHasLeftDoesNotCallItUnprotected() {
    protectIn(z2);
    var create =
        CreateJobRequest.newBuilder()
            .setJob("left")
            .setKind(PayingJob.KIND)
            .setState(PayingJob.firstState("left", 1000, PayingJob.FOR_EVER, PayingJob.SMALL));
    world.books.expectCreate(create.getState());
    z1.operator.call(Request.newBuilder().setCreateJob(create.setRequestId("first"))).await();
    z1.operator.move("left", "z3").await();

    CreateJobReply repeat =
        z1.operator
            .call(Request.newBuilder().setCreateJob(create.setRequestId("second")))
            .await()
            .getCreateJob();

    assertThat(repeat.getSame()).isTrue();
    assertThat(repeat.getUnprotected()).isEmpty();
  }

  @Test
  void aLateReportDoesNotEraseACopyThatWasPlacedAgain() {
    protectIn(z2);
    seconds(15);
    Network.Tap reports =
        network.hold(packet ->
            packet.body() instanceof PeerAnswer answer
                && answer.getCopies().getReportsList().contains(CopyReport.NOT_NEEDED));
    z1.operator.setStandbys(0).await();
    awaitPacket(reports);
    protectIn(z2);

    reports.deliver();
    seconds(1);
    assertThat(hasCopy(z2)).isTrue();
  }

  @Test
  void anAcknowledgementFromAnEarlierStayCountsForNothing() {
    Network.Tap acknowledgements =
        network.hold(packet ->
            packet.from().equals("z3")
                && packet.body() instanceof PeerAnswer answer
                && (answer.getCopies().hasPosition()
                    || answer.getAnswerCase() == PeerAnswer.AnswerCase.ANSWER_NOT_SET));
    z1.operator.setStandbys(0, "z3").await();
    until(() -> hasCopy(z3));
    moveAndWait(z1, z2);
    within(90_000, () -> !hasCopy(z3));
    moveAndWait(z2, z1);

    acknowledgements.deliver();
    until(() -> z1.view().standbyOf(JOB).equals("z3"));
    assertThat(hasCopy(z3)).isTrue();
  }

  @Test
  void onlyTheHolderCanReplaceACopyAndOnlyWithAWholeOne() {
    protectIn(z2);
    z3.operator.setStandbys(0, "z2").await();
    seconds(2);
    CopyRow before = z2.view().copy(JOB);
    var forged = JobCopy.newBuilder().setJob(JOB).setEpoch(1).setStep(5).setState(PayingJob.loot());

    z2.hearCall("z1", storing(forged.setStateHash(Hashes.sha256(ByteString.EMPTY))));
    z2.hearCall(
        "z3", storing(forged.setStateHash(Hashes.state(ByteString.EMPTY, PayingJob.loot()))));
    seconds(2);
    assertThat(z2.view().copy(JOB)).isEqualTo(before);
  }

  @Test
  void copiesThatARestoreOfTheStandbyHasLostAreMadeAgain() {
    protectIn(z2);
    SimulatedSite.Backup backup = z2.backUp();
    z1.operator.create("later", "eu").await();
    until(() -> z1.view().standbyOf("later").equals("z2"));

    z2.restore(backup);
    assertThat(z2.view().copy("later")).isNull();
    createJobs(z1, "eu", 3, 60_000);
    until(() -> z2.view().copy("later") != null);
    assertThat(z2.view().isRestored()).as("its tree shows nothing").isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunOnABackupErasesNoCopy(boolean isCutFromSink) {
    String job = createJobs(z1, "eu", 1, 86_400_000).getFirst();
    SimulatedSite.Backup backup = z1.backUp();
    protectIn(z2);
    seconds(5);
    if (isCutFromSink) {
      network.cut("z1", SINK);
    }

    Runnable putTrueDisksBack = z1.restoreByMistake(backup);
    seconds(100);
    putTrueDisksBack.run();
    network.heal();

    assertThat(z2.view().copy(job)).as("the copy").isNotNull();
    until(() -> protection().getProtectedJobs() == 2);
  }

  @Test
  void norDoesItSendAStateThatItsTrueRulesForbid() {
    protectIn(z2);
    Network.Tap held = network.hold(packet -> copyCall(packet).hasStore());
    String job = createJobs(z1, "ch", 1, 86_400_000).getFirst();
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.setPolicy(Policy.newBuilder().setLeave("labels.region != 'ch'")).await();
    seconds(5);

    Runnable putTrueDisksBack = z1.restoreByMistake(backup);
    held.remove();
    seconds(8);

    assertThat(z2.view().copy(job)).as("the copy").isNull();
    putTrueDisksBack.run();
  }

  @Test
  void norDoesItCountCopiesThatMayHaveBeenErasedSince() {
    protectIn(z2);
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.setStandbys(0).await();
    until(() -> !hasCopy(z2));

    Runnable putTrueDisksBack = z1.restoreByMistake(backup);
    until(() -> z1.view().isRestored());

    assertThat(protection().getProtectedJobs()).isZero();
    assertThat(z1.operator.getJob(JOB).await().getGetJob().getUnprotected())
        .isEqualTo("z1 was restored from a backup");
    putTrueDisksBack.run();
  }

  @Test
  void aHolderThatNeverNoticesItsRestoreKeepsACopyOfEachJob() {
    String job = protectASleeperInZ2();
    z1.restore(backUpAndMoveTheCopyToZ3(job));

    for (int second = 0; second < 100; second++) {
      seconds(1);
      assertThat(zonesWithACopyOf(job)).as("copies of the job").isNotEmpty();
    }
    assertThat(z1.view().isRestored()).as("it has signed nothing since").isFalse();
    assertThat(zonesWithACopyOf(job)).containsExactly(z1.view().standbyOf(job));
    assertThat(protection().getProtectedJobs()).isEqualTo(2);
  }

  @Test
  void itCountsNoCopyAndReleasesNoneUntilTheStandbyHasSaidWhatItHas() {
    String job = protectASleeperInZ2();
    SimulatedSite.Backup backup = backUpAndMoveTheCopyToZ3(job);
    Network.Tap questions = network.hold(packet -> copyCall(packet).hasRollCall());
    z1.restore(backup);
    seconds(200);
    assertThat(zonesWithACopyOf(job)).containsExactly("z3");
    assertThat(protection().getProtectedJobs()).isZero();
    assertThat(z1.operator.getJob(job).await().getGetJob().getStandby()).isEmpty();

    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());
    questions.remove();
    seconds(60);
    assertThat(zonesWithACopyOf(job)).as("while a new copy is made").containsExactly("z3");

    copies.deliver();
    until(() -> protection().getProtectedJobs() == 2);
    assertThat(zonesWithACopyOf(job)).contains(z1.view().standbyOf(job));
  }

  @Test
  void aStandbyConfirmsNoCopyThatAnEarlierLeaderMayJustHaveReleased() {
    String job = protectASleeperInZ2();
    seconds(10);
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap reports =
        network.hold(packet ->
            packet.body() instanceof PeerAnswer answer
                && answer.getCopies().getReportsList().contains(CopyReport.NOT_NEEDED));
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US)).await();
    awaitPacket(reports);
    z2.operator.setPolicy(Policy.newBuilder()).await();
    z1.restore(backup);
    seconds(3);

    reports.deliver();
    seconds(100);

    assertThat(zonesWithACopyOf(job)).containsExactly(z1.view().standbyOf(job));
  }

  @Test
  void aColdStartSendsNoStateAgain() {
    String job = protectASleeperInZ2();
    Network.Tap copies = recordCopiesOf(job);

    z1.restore(z1.backUp());
    seconds(30);

    assertThat(protection().getProtectedJobs()).isEqualTo(2);
    assertThat(copies.packets()).isEmpty();
  }

  private Network.Tap recordCopiesOf(String job) {
    return network.record(packet ->
        copyCall(packet).getStore().getCopiesList().stream()
            .anyMatch(it -> it.getJob().equals(job)));
  }

  /** Returns a backup of z1 in which the copy is still in z2. */
  private SimulatedSite.Backup backUpAndMoveTheCopyToZ3(String job) {
    seconds(10);
    SimulatedSite.Backup backup = z1.backUp();
    z2.operator.setPolicy(Policy.newBuilder().setEnter(ONLY_US)).await();
    until(() -> zonesWithACopyOf(job).equals(List.of("z3")));
    z2.operator.setPolicy(Policy.newBuilder()).await();
    seconds(5);
    return backup;
  }

  private List<String> zonesWithACopyOf(String job) {
    return world.zones().stream()
        .filter(zone -> zone.view().copy(job) != null)
        .map(zone -> zone.name)
        .toList();
  }

  @Test
  void aCopyDoesNotCountWhileItsStandbyIsSilentAndAShortCutSendsNoStateAgain() {
    String job = protectASleeperInZ2();
    Network.Tap copies = recordCopiesOf(job);
    network.cut("z1", "z2");
    seconds(15);

    assertThat(protection().getProtectedJobs()).isZero();
    assertThat(z1.operator.getJob(job).await().getGetJob().getUnprotected())
        .isEqualTo("its copy is in z2, which is silent");

    seconds(45);
    network.heal();
    until(() -> protection().getProtectedJobs() == 2);
    assertThat(copies.packets()).isEmpty();
  }

  @Test
  void aCopyLeavesAStandbyThatStaysSilentButOnlyForOneThatAnswers() {
    String job = protectASleeperInZ2();
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    seconds(150);
    assertThat(z1.view().standbyOf(job)).isEqualTo("z2");

    network.heal("z1", "z3");

    until(() -> z1.view().standbyOf(job).equals("z3"));
  }

  /** A zone that names no standby of its own is never absent. */
  @Test
  void aCopyLeavesAStandbyThatIsDeclaredLostAtOnce() {
    String job = protectASleeperInZ2();
    // The write-off cannot become final without z3.
    network.hold(packet ->
        packet.from().equals("z3")
            && packet.body() instanceof Request request
            && request.getAdvance().getCaughtUpWithCount() > 0);
    List.of(SINK, "z1", "z3").forEach(site -> network.cut("z2", site));
    var writeOff = WriteOffRequest.newBuilder().setZone("z2").setForce(true).setNoWait(true);
    new Call(
            world,
            world.sinks.getFirst(),
            new Caller(SINK, Caller.Role.OPERATOR, "ada"),
            Request.newBuilder().setWriteOff(writeOff).build())
        .await();

    within(5000, () -> !z1.view().standbyOf(job).equals("z2"));
  }

  /** Returns a job that never stores another state. Its copy is in z2, and z3 is a standby too. */
  private String protectASleeperInZ2() {
    String job = createJobs(z1, "eu", 1, 86_400_000).getFirst();
    protectIn(z2);
    until(() -> z1.view().standbyOf(job).equals("z2"));
    z1.operator.setStandbys(0, "z2", "z3").await();
    seconds(2);
    return job;
  }

  @Test
  void aJobThatComesBackIsUnprotectedUntilItIsCopiedAgain() {
    protectIn(z3);
    network.hold(packet -> packet.isVerdict() || copyCall(packet).hasStore());
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));

    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));

    assertThat(z1.view().standbyOf(JOB)).as("the standby of its new stay").isEmpty();
  }

  @Test
  void aCreatorCanWaitForTheCopy() {
    assertThat(createAndWait("first").await().getCreateJob().getUnprotected())
        .isEqualTo("z1 names no standby");
    protectIn(z2);
    Network.Tap copies = network.hold(packet -> copyCall(packet).hasStore());
    Call create = createAndWait("second");
    seconds(10);
    assertThat(create.isAnswered()).isFalse();

    copies.deliver();
    assertThat(create.await().getCreateJob().getStandby()).isEqualTo("z2");
    assertThat(z2.view().copy("second")).isNotNull();
  }

  @Test
  void byDefaultACreateWaitsForTheCopyOrSaysWhyItHasNone() {
    protectIn(z2);
    z1.operator.waitsForCopies = true;

    Call create = z1.operator.create("safe", "eu");
    within(400, create::isAnswered);
    assertThat(z2.view().copy("safe")).as("the copy").isNotNull();
    assertThat(create.await().getCreateJob().getStandby()).isEqualTo("z2");

    var _ = network.hold(packet -> copyCall(packet).hasStore());
    create = z1.operator.create("slow", "eu");
    seconds(9);
    assertThat(create.isAnswered()).isFalse();
    within(2000, create::isAnswered);
    assertThat(create.await().getCreateJob().getUnprotected()).contains("yet to be acknowledged");

    network.cut("z1", "z2");
    seconds(10);
    create = z1.operator.create("bare", "eu");
    within(400, create::isAnswered);
    assertThat(create.await().getCreateJob().getUnprotected()).isEqualTo("z2 is silent");
  }

  private Call createAndWait(String job) {
    ByteString state = PayingJob.firstState(job, 1000, PayingJob.FOR_EVER, PayingJob.SMALL);
    world.books.expectCreate(state);
    var create = CreateJobRequest.newBuilder().setJob(job).setKind(PayingJob.KIND).setState(state);
    return z1.operator.call(
        Request.newBuilder().setCreateJob(create.setRequestId(job).setWaitForCopy(true)));
  }

  private void protectIn(SimulatedZone standby) {
    z1.operator.setStandbys(0, standby.name).await();
    until(() -> z1.view().standbyOf(JOB).equals(standby.name));
  }

  private Protection protection() {
    return z1.operator.getZone().await().getGetZone().getProtection();
  }

  private static boolean hasCopy(SimulatedZone zone) {
    return zone.view().copy(JOB) != null;
  }

  private static CopyCall copyCall(Packet packet) {
    return packet.body() instanceof PeerCall call
        ? call.getCopies()
        : CopyCall.getDefaultInstance();
  }

  private static PeerCall storing(JobCopy.Builder copy) {
    return PeerCall.newBuilder()
        .setCopies(CopyCall.newBuilder().setStore(JobCopies.newBuilder().addCopies(copy)))
        .build();
  }
}

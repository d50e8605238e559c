package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Head;
import custody.api.JobInfo;
import custody.api.JobVersions;
import custody.api.Payment;
import custody.api.Request;
import custody.api.SkipInstructionRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S6: the sink is recovered from an old copy of its off-site log, and from its database. */
final class ImportedPaymentsTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;
  private SimulatedDatabase database;
  private Runnable putBackTheLog;

  @BeforeEach
  void copyTheLog() {
    offsite = sink.setUpOffsiteLog();
    sink.addDatabase();
    database = requireNonNull(sink.database());
    sink.replaceLeader();
    seconds(3);
    putBackTheLog = offsite.snapshot();
  }

  private void recover() {
    offsite.fail(100);
    seconds(3);
    offsite.heal();
    putBackTheLog.run();
    recovery.run();
    until(() -> !recovery.info().getRecovery().getUnderWay());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheStepsThatTheDatabaseLacksAreInDoubtAndNoneIsPaidEarly(boolean losesWorkers) {
    moveAndWait(z1, z2);
    z2.operator.create("short", "eu", 100, 3).await();
    z3.operator.create("slow", "eu", 60_000, PayingJob.FOR_EVER).await();
    seconds(20);
    long fed = world.books.steps(JOB) - 1;
    if (losesWorkers) {
      worker(z3).kill();
    }

    recover();
    if (losesWorkers) {
      z3.addWorker();
    }

    assertPaysIn(z2);
    assertThat(recovery.inDoubt()).extracting(Payment::getJob).containsOnly(JOB);
    assertThat(recovery.inDoubt()).allMatch(step -> step.getStep() > fed);
    seconds(20);
    assertThat(requireNonNull(sink.ledger().job("slow")).getLastStep()).isOne();
    within(70_000, () -> world.books.steps("slow") == 2);
    assertThat(recovery.info().getJobs()).isEqualTo(3);
  }

  /** The database's dates are by a setting of the clocks that the log has lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStepAfterAnImportedOneIsOnTimeIfItsDueTimeIsReportedAndOtherwiseLate(boolean isReported) {
    sink.machines.forEach(it -> it.setWallAhead(-600_000));
    seconds(3);
    z3.operator.create("loan", "eu", 100_000, 2).await();
    until(() -> world.books.steps("loan") == 1);
    long paidMs = world.time.nowMs();
    seconds(20);
    if (!isReported) {
      worker(z3).kill();
    }
    sink.machines.forEach(it -> it.setWallAhead(0));

    recover();
    long recoveredMs = world.time.nowMs();
    z3.workers().forEach(SimulatedWorker::kill);
    z3.addWorker();

    within(130_000, () -> world.books.steps("loan") == 2);
    assertThat(world.time.nowMs())
        .isBetween(paidMs + 99_000, (isReported ? paidMs : recoveredMs) + 105_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVersionKeepsItsFirstStepSoNoStateIsConvertedTwice(boolean logHasTheUpgrade) {
    z1.deployNextVersion();
    seconds(1);
    z1.operator.live().accept(PayingJob.KIND, 2).await();
    // With no worker to ask for it, the version has no first step yet.
    worker(z1).kill();
    z1.operator.live().upgrade(JOB, 2).await();
    if (logHasTheUpgrade) {
      putBackTheLog = offsite.snapshot();
    }
    z1.addWorker();
    seconds(15);
    z1.operator.live().setPaused(JOB, true).await();
    JobVersions versions = requireNonNull(sink.ledger().job(JOB)).getVersions();

    recover();

    seconds(5);
    assertThat(requireNonNull(sink.ledger().job(JOB)).getVersions().getStartsList())
        .hasSize(1)
        .isEqualTo(versions.getStartsList());
    z1.operator.live().setPaused(JOB, false).await();
    assertPaysIn(z1);
  }

  @Test
  void aJobFailsIfItsVersionBeganInStepsThatTheDatabaseLacksToo() {
    z1.deployNextVersion();
    seconds(1);
    z1.operator.live().accept(PayingJob.KIND, 2).await();
    database.setDown(true);
    z1.operator.live().upgrade(JOB, 2).await();
    seconds(5);
    offsite.fail(100);
    seconds(1);
    offsite.heal();
    putBackTheLog.run();
    recovery.run();
    database.setDown(false);

    seconds(30);

    assertThat(z1.operator.getJob(JOB).await().getGetJob().getProblem())
        .contains("upgrade was lost");
    z1.operator.retire(JOB).await();
  }

  @Test
  void aLiveJobWithAnImportedStepFails() {
    z1.operator.createLive("live", "eu", 1000).await();
    seconds(5);

    recover();

    until(
        () -> z1.operator.getJob("live").await().getGetJob().getStatus() == JobInfo.Status.FAILED);
    assertPaysIn(z1);
    assertThat(requireNonNull(sink.ledger().job("live")).getLastSequence())
        .isLessThanOrEqualTo(recovery.info().getRecovery().getPayments());
    z1.operator.retire("live").await();
  }

  @Test
  void nobodyKnowsWhatIsLeftInTheInboxOfALiveJobWithAnImportedStep() {
    z1.operator.createLive("live", "eu", 1000).await();
    seconds(3);
    putBackTheLog = offsite.snapshot();
    seconds(3);
    assertThat(requireNonNull(sink.ledger().job("live")).getLive().getInboxInDoubt()).isFalse();

    recover();
    z1.operator.retire("live").await();
    sink.replaceLeader();
    seconds(3);

    assertThat(requireNonNull(sink.ledger().job("live")).getLive().getInboxInDoubt()).isTrue();
  }

  @Test
  void aZoneSignsAgainTheForgottenRecordsThatItsRecoveryBuildsOn() {
    SimulatedSite.Backup backup = z1.backUp();
    reassignInZ1();
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    reassignInZ1();
    restoreAndRecoverZ1(backup);

    recoverAndAssertThatTheChainIsWhole();
  }

  @Test
  void aJobWhoseForgottenRecordIsTooOldForThatGoesOnFromTheSinksHead() {
    SimulatedSite.Backup backup = z1.backUp();
    reassignInZ1();
    for (int i = 0; i < 65; i++) {
      moveAndWait(z1, z2);
      moveAndWait(z2, z1);
    }
    restoreAndRecoverZ1(backup);
    recover();
    assertPaysNothingFor(30);

    z1.operator.recover();

    within(60_000, () -> !z1.view().recovery().getSearching());
    assertPaysIn(z1);
  }

  @Test
  void aZoneThatWasRecoveredTwiceBringsTheRecordsOfBothRecoveries() {
    SimulatedSite.Backup backup = z1.backUp();
    for (int i = 0; i < 8; i++) {
      // The log comes to name a leaf beyond those that the recoveries will use.
      String job = "short-" + i;
      z1.operator.create(job, "eu", 100, 1).await();
      until(() -> z1.view().hasRetired(job));
      seconds(1);
    }
    seconds(2);
    putBackTheLog = offsite.snapshot();
    restoreAndRecoverZ1(backup);
    reassignInZ1();
    restoreAndRecoverZ1(z1.backUp());

    recoverAndAssertThatTheChainIsWhole();
  }

  @Test
  void aJobWhoseSkipMayBeLostWaitsUntilItsOperatorHasLooked() {
    List.of("till", "idle").forEach(job -> z1.operator.createLive(job, "eu", 3_600_000).await());
    seconds(2);
    LiveCalls calls = z1.operator.live();
    calls.setPaused("till", true).await();
    calls.send("till", List.of("wrong")).await();
    seconds(1);
    putBackTheLog = offsite.snapshot();
    world.books.live("till").onSkipped(1);
    var skip = SkipInstructionRequest.newBuilder().setJob("till").setNumber(1).setReason("wrong");
    Call skipping = z1.operator.call(Request.newBuilder().setSkipInstruction(skip));
    skipping.await();

    recover();
    seconds(5);
    calls.setPaused("till", false).await();
    calls.send("idle", List.of("sound")).await();
    seconds(10);

    assertThat(world.books.steps("idle")).isEqualTo(2);
    assertThat(world.books.steps("till")).isOne();
    assertThat(z1.operator.getJob("till").await().getGetJob().getProblem()).contains("skips");
    calls.send("till", List.of("right")).await();
    skipping.again().await();
    calls.setPaused("till", true).await();
    calls.setPaused("till", false).await();
    until(() -> world.books.steps("till") == 2);
  }

  private void reassignInZ1() {
    long epoch = head().getEpoch();
    worker(z1).kill();
    z1.addWorker();
    until(() -> head().getEpoch() > epoch);
    seconds(2);
  }

  private void restoreAndRecoverZ1(SimulatedSite.Backup backup) {
    z1.restore(backup);
    worker(z1).kill();
    z1.addWorker();
    seconds(5);
    z1.operator.recover();
    until(() -> !z1.view().recovery().getSearching());
    assertPaysIn(z1);
  }

  private void recoverAndAssertThatTheChainIsWhole() {
    Head before = head();

    recover();

    assertThat(head().getPosition())
        .as("the recovered head")
        .isGreaterThanOrEqualTo(before.getPosition());
    assertThat(
            sink.ledger().recordHash(requireNonNull(sink.ledger().job(JOB)), before.getPosition()))
        .isEqualTo(before.getHash());
    assertPaysIn(z1);
  }

  private Head head() {
    return requireNonNull(sink.ledger().job(JOB)).getHead();
  }
}

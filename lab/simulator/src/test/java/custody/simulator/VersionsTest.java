package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Code;
import custody.api.JobInfo;
import custody.api.JobReport;
import custody.api.JobVersions;
import custody.api.MoveReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetCodeRequest;
import custody.client.worker.Fingerprints;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** J4. The books check that each payment comes from the version that the lineage states. */
final class VersionsTest extends Script {
  private static final String KIND = PayingJob.KIND;

  private final SimulatedSink sink = world.sinks.getFirst();

  @Test
  void aReplayFollowsEachVersionInTurn() {
    release(z1, z2);
    release(z1, z2);
    // No state is stored, so every new epoch replays from the first.
    worker(z1).setMistake(report -> report.toBuilder().clearJobs().build());
    seconds(3);
    upgrade(2);
    seconds(3);
    upgrade(3);
    seconds(3);
    assertThat(info().getStoredStep()).isZero();

    worker(z1).kill();
    z1.addWorker();

    seconds(10);
    assertThat(info().getProblem()).as("the replay's problem").isEmpty();
    assertPaysIn(z1);
    assertThat(starts(JOB)).extracting(JobVersions.Start::getVersion).containsExactly(2, 3);
    moveAndWait(z1, z2);
    assertPaysIn(z2);
  }

  @Test
  void aStateIsStoredAtOnceSoThatNoReplayNeedsTheOldVersion() {
    release(z1);
    seconds(5);
    z1.operator.live().setPaused(JOB, true).await();

    upgrade(2);

    seconds(2);
    assertThat(info().getStoredStep()).isEqualTo(world.books.steps(JOB));
    assertThat(z1.operator.live().query(JOB).await().getQueryJob().hasAnswer()).isTrue();
    assertPaysNothingFor(5);
    z1.operator.live().setPaused(JOB, false).await();
  }

  @Test
  void andIsOfferedAgainIfTheZoneLosesIt() {
    release(z1);
    seconds(5);
    z1.operator.live().setPaused(JOB, true).await();
    worker(z1).setMistake(report -> report.toBuilder().clearJobs().build());
    upgrade(2);
    seconds(2);
    assertThat(info().getStoredStep()).isLessThan(world.books.steps(JOB));

    var offers = new ArrayList<JobReport>();
    worker(z1)
        .setMistake(report -> {
          offers.addAll(report.getJobsList());
          return report;
        });
    seconds(40);

    assertThat(info().getStoredStep()).isEqualTo(world.books.steps(JOB));
    assertThat(offers).hasSize(1);
    z1.operator.live().setPaused(JOB, false).await();
  }

  @Test
  void aStateDoesNotCountAsStoredWhileItsStandbyHasAnOlderOne() {
    release(z1, z2);
    z1.operator.setStandbys(0, "z2").await();
    seconds(5);
    long copiedStep = info().getStoredStep();
    network.cut("z1", "z2");

    upgrade(2);

    seconds(5);
    assertThat(info().getStoredStep()).as("the stored step").isEqualTo(copiedStep);
    network.heal();
    until(() -> info().getStoredStep() > copiedStep);
  }

  @Test
  void aVersionNeverFalls() {
    release(z1);
    release(z1);
    upgrade(3);
    upgrade(2);

    assertPaysIn(z1);
    assertThat(starts(JOB)).extracting(JobVersions.Start::getVersion).containsExactly(3);
  }

  @Test
  void aJobIsCreatedAtTheOldestAcceptedVersionAndItsStateIsNotConverted() {
    release(z1);
    z1.operator.create("old", "eu").await();
    assertThat(drop(1).getSetCode().getChanged()).isTrue();
    z1.operator.create("new", "eu").await();

    awaitPayment("old");
    awaitPayment("new");
    assertThat(starts("old")).isEmpty();
    assertThat(starts("new")).containsExactly(JobVersions.Start.newBuilder().setVersion(2).build());
    assertThat(drop(2).getRefusal().getMessage()).contains("only version");
  }

  @Test
  void aVersionIsUsedOnlyWhereEveryWorkerHasIt() {
    assertThat(z1.operator.live().upgrade(JOB, 2).await().getRefusal().getMessage())
        .contains("does not accept version 2");
    assertThat(z1.operator.live().accept(KIND, 2).await().getRefusal().getMessage())
        .contains("z1-w1 lacks version 2");
    release(z1);
    upgrade(2);

    MoveReply refused = z1.operator.move(JOB, "z2").await().getMove();

    assertThat(refused.getDetail()).contains("z2 lacks version 2 of " + KIND);
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z2")
  void noJobGetsALaterVersionUntilEveryZoneIsFinalized() {
    release(z1);
    assertThat(z1.operator.live().upgrade(JOB, 2).await().getRefusal().getMessage())
        .contains("`custody finalize z2`");

    z2.finalizeFormat();
    seconds(1);

    upgrade(2);
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z2")
  void norIsOneCreatedAtALaterVersion() {
    release(z1);
    assertThat(drop(1).getSetCode().getChanged()).isTrue();
    assertThat(z1.operator.create("new", "eu").await().getRefusal().getMessage())
        .contains("`custody finalize z2`");

    z2.finalizeFormat();
    seconds(1);

    z1.operator.create("new", "eu").await();
    awaitPayment("new");
  }

  @Test
  void aChangedBuildRunsNothingUntilItIsAccepted() {
    restartWith(z1, "first");
    assertPaysIn(z1);

    restartWith(z1, "second");
    z1.replaceLeader();

    assertPaysNothingFor(20);
    assertThat(info().getProblem()).contains("custody code list");
    z1.operator.live().accept(KIND, 1).await();
    assertPaysIn(z1);
  }

  @Test
  void norDoesAMoveBringAJobToOne() {
    restartWith(z1, "first");
    restartWith(z2, "second");
    assertPaysIn(z1);

    assertThat(z1.operator.move(JOB, "z2").await().getMove().getDetail())
        .contains("z2 has another build of version 1");
  }

  @Test
  void aKindWithNoFingerprintDoesNotAcceptItsNextVersionByItself() {
    z1.oldestVersion = 2;
    z1.newestVersion = 2;
    z1.addWorker();
    seconds(2);

    assertThat(z1.view().accepts(KIND, 1)).isTrue();
    assertThat(z1.view().accepts(KIND, 2)).isFalse();
    assertPaysIn(z1);
    z1.workers().getLast().kill();
    z1.oldestVersion = 1;
    z1.newestVersion = 1;
  }

  @Test
  @StartsWithFormat(
      number = 7,
      sites = {"z1", "z2"})
  void aBuildThatWasAcceptedByItsFormerFingerprintPaysOnAndIsPinned() {
    var build = new Fingerprints("present", "former");
    restartWith(z1, "former");
    restartWith(z2, "former");
    restartWith(z1, build);
    assertPaysIn(z1);

    z1.finalizeFormat();
    assertPaysIn(z1);
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    restartWith(z1, "former");
    assertPaysIn(z1);

    restartWith(z1, new Fingerprints("changed", "former"));
    assertPaysNothingFor(20);
    restartWith(z1, build);
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(number = 7, sites = "z1")
  void eachBuildThatRunsAsTheZoneIsFinalizedIsPinned() {
    var builds = List.of(new Fingerprints("one", "former"), new Fingerprints("other", "former"));
    restartWith(z1, builds.getFirst());
    z1.build = builds.getLast();
    z1.addWorker();
    seconds(1);

    z1.finalizeFormat();
    seconds(2);

    for (Fingerprints build : builds) {
      restartWith(z1, build);
      assertPaysIn(z1);
    }
  }

  @Test
  @StartsWithFormat(number = 7, sites = "z1")
  void andTheyCountAsOneOfTheBuildsThatAZoneKeeps() {
    restartWith(z1, "older");
    restartWith(z1, new Fingerprints("0", "former"));
    assertThat(z1.operator.live().accept(KIND, 1).await().getSetCode().getChanged()).isTrue();
    for (int i = 1; i < 5; i++) {
      z1.build = new Fingerprints("" + i, "former");
      z1.addWorker();
    }
    seconds(1);

    z1.finalizeFormat();
    seconds(2);

    for (int i = 0; i < 5; i++) {
      restartWith(z1, new Fingerprints("" + i, "former"));
      assertPaysIn(z1);
    }
    restartWith(z1, "older");
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(
      number = 7,
      sites = {"z1", "z2"})
  void zonesThatSharedAFormerFingerprintShareTheBuildOnceFinalized() {
    restartWith(z1, new Fingerprints("one", "former"));
    restartWith(z2, new Fingerprints("other", "former"));
    z1.finalizeFormat();
    z2.finalizeFormat();
    assertPaysIn(z1);

    moveAndWait(z1, z2);
    moveAndWait(z2, z1);

    restartWith(z1, new Fingerprints("other", "former"));
    assertPaysNothingFor(20);
    restartWith(z1, new Fingerprints("one", "former"));
    assertPaysIn(z1);
  }

  @Test
  void zonesThatNeverSharedABuildDoNotByItsFormerFingerprint() {
    restartWith(z1, new Fingerprints("one", "former"));
    restartWith(z2, new Fingerprints("other", "former"));
    assertPaysIn(z1);

    assertThat(z1.operator.move(JOB, "z2").await().getMove().getDetail())
        .contains("z2 has another build of version 1");
  }

  @Test
  void acceptingAWorkerWithNoFingerprintAcceptsNoJar() {
    restartWith(z1, "first");
    restartWith(z1, "");
    assertThat(z1.operator.live().accept(KIND, 1).await().getSetCode().getChanged()).isFalse();

    assertRunsOnly("first");
  }

  @Test
  @StartsWithFormat(number = 7, sites = "z1")
  void norDoesHavingAcceptedOneBeforeTheZoneWasFinalized() {
    restartWith(z1, "first");
    restartWith(z1, "");
    assertThat(z1.operator.live().accept(KIND, 1).await().getSetCode().getChanged()).isTrue();
    restartWith(z1, new Fingerprints("present", "first"));
    z1.finalizeFormat();
    seconds(2);

    assertRunsOnly("first");
  }

  @Test
  void theFirstJarOfEachVersionThatHasNoFingerprintSetsIt() {
    release(z1, z2);
    restartWith(z1, "first");

    assertRunsOnly("first");
  }

  private void assertRunsOnly(String build) {
    restartWith(z1, "changed");
    assertPaysNothingFor(20);
    restartWith(z1, build);
    assertPaysIn(z1);
  }

  @Test
  void aNewVersionTakesNoStepUntilItsFirstStepIsShipped() {
    SimulatedOffsite offsite = sink.setUpOffsiteLog();
    var recovery = new SinkRecovery(world, sink);
    sink.replaceLeader();
    release(z1);
    seconds(3);
    offsite.fail(100);
    seconds(3);
    z1.operator.live().upgrade(JOB, 2);
    seconds(1);
    assertPaysNothingFor(5);

    recovery.run();
    offsite.heal();

    assertPaysIn(z1);
    worker(z1).kill();
    z1.addWorker();
    assertPaysIn(z1);
  }

  private void release(SimulatedZone... zones) {
    for (SimulatedZone zone : zones) {
      zone.deployNextVersion();
      seconds(1);
      assertThat(zone.operator.live().accept(KIND, zone.newestVersion).await().hasSetCode())
          .isTrue();
    }
    seconds(2);
  }

  private void restartWith(SimulatedZone zone, String build) {
    restartWith(zone, new Fingerprints(build, ""));
  }

  private void restartWith(SimulatedZone zone, Fingerprints build) {
    zone.workers().forEach(SimulatedWorker::kill);
    zone.build = build;
    zone.addWorker();
    seconds(1);
  }

  private void upgrade(int version) {
    assertThat(z1.operator.live().upgrade(JOB, version).await().getUpgradeJob().getDone()).isTrue();
  }

  private Reply drop(int version) {
    var drop =
        SetCodeRequest.newBuilder()
            .setDrop(true)
            .setCode(Code.newBuilder().setKind(KIND).setVersion(version));
    return z1.operator.call(Request.newBuilder().setSetCode(drop)).await();
  }

  private JobInfo info() {
    return z1.operator.getJob(JOB).await().getGetJob();
  }

  private List<JobVersions.Start> starts(String job) {
    return Objects.requireNonNull(sink.ledger().job(job)).getVersions().getStartsList();
  }
}

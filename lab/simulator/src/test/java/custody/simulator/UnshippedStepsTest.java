package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.JobReport;
import custody.api.Request;
import custody.api.WorkerReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S10: no state is replaced or erased past a step that the off-site log lacks. */
final class UnshippedStepsTest extends Script {
  private static final long FIRST_ID_OF_WORKERS_REPORTS = 1L << 52;

  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;

  @BeforeEach
  void beginALog() {
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobMovesWhileTheLogIsAwayAndKeepsItsAmounts(boolean hasBasicWorkers) {
    useBasicWorkersIf(hasBasicWorkers);
    loseTheStorageFor(5);

    moveAndWait(z1, z2);
    assertPaysIn(z2);

    recoverAndCheckAmounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatPassesItsHundredthStep(boolean hasBasicWorkers) {
    useBasicWorkersIf(hasBasicWorkers);
    z1.operator.create("fast", "eu", 50, PayingJob.FOR_EVER).await();
    until(() -> z1.view().storedStep("fast") >= 100);

    loseTheStorageFor(20);
    moveAndWait(z1, z2);

    assertThat(world.books.steps("fast")).isGreaterThan(z1.view().storedStep("fast") + 300);
    recoverAndCheckAmounts();
    until(() -> z1.view().storedStep("fast") > world.books.steps("fast") - 50);
  }

  @Test
  void soDoLargeStatesThatADrainSendsAhead() {
    List<String> jobs = IntStream.range(0, 20).mapToObj(i -> "big-" + i).toList();
    skipCanariesTo(z2);
    offsite.fail(100);
    jobs.forEach(job -> z1.operator.create(job, "eu", 20_000, PayingJob.FOR_EVER, 20_000).await());
    seconds(2);

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    until(() -> z2.view().countSentAhead() > 0);
    within(5000, () -> jobs.stream().allMatch(z2.view()::holds));

    recoverAndCheckAmounts();
  }

  @Test
  void aStateWhoseStepIsShippedMovesWithItsJob() {
    z1.operator.create("slow", "eu", 60_000, PayingJob.FOR_EVER).await();
    seconds(2);
    loseTheStorageFor(2);

    z1.operator.move("slow", "z2").await();

    assertThat(z2.view().storedStep("slow")).isOne();
    offsite.heal();
  }

  @Test
  void andStillDoesAfterARecovery() {
    z1.operator.create("slow", "eu", 600_000, PayingJob.FOR_EVER).await();
    seconds(2);
    loseTheStorageFor(3);
    recoverAndCheckAmounts();

    z1.operator.move("slow", "z2").await();

    assertThat(z2.view().storedStep("slow")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatIsBeingRetiredReplaysItsStepsFirst(boolean hasBasicWorkers) {
    useBasicWorkersIf(hasBasicWorkers);
    loseTheStorageFor(5);
    z1.operator.retire(JOB);
    seconds(3);

    recoverAndCheckAmounts();

    assertThat(z1.view().hasRetired(JOB)).isTrue();
  }

  @Test
  void aJobThatSleepsReplaysAgainIfASecondRecoveryLosesItsReplay() {
    offsite.fail(100);
    z1.operator.create("slow", "eu", 3_600_000, PayingJob.FOR_EVER).await();
    seconds(3);
    recovery.run();
    offsite.heal();
    until(() -> z1.view().head("slow").getEpoch() == 2);
    Network.Tap writes =
        network.hold(it -> it.body() instanceof Request request && request.hasWrite());
    seconds(5);
    offsite.fail(100);
    writes.deliver();
    seconds(10);

    recoverAndCheckAmounts();
  }

  /** They send no position with a state, and take no part in a recovery. */
  private void useBasicWorkersIf(boolean wanted) {
    if (wanted) {
      world.zones().forEach(zone -> worker(zone).setMistake(UnshippedStepsTest::asBasic));
      network.hold(it ->
          it.body() instanceof Request request
              && request.hasReportSteps()
              && request.getId() > FIRST_ID_OF_WORKERS_REPORTS);
    }
    seconds(1);
  }

  private static WorkerReport asBasic(WorkerReport report) {
    WorkerReport.Builder basic = report.toBuilder();
    basic.getJobsBuilderList().forEach(JobReport.Builder::clearPosition);
    if (basic.hasInventory()) {
      basic.getInventoryBuilder().clearReportedRecoveries();
    }
    return basic.build();
  }

  private void loseTheStorageFor(int seconds) {
    offsite.fail(100);
    seconds(seconds);
  }

  private void recoverAndCheckAmounts() {
    recovery.run();
    offsite.heal();
    until(() -> !recovery.info().getRecovery().getUnderWay());
    seconds(10);
    assertThat(recovery.inDoubt()).isNotEmpty();
    recovery.checkAmountsAreKnown();
  }
}

package custody.client.worker;

import static custody.api.JobReport.Event.CHECKPOINT;
import static custody.api.JobReport.Event.FAILED;
import static custody.api.JobReport.Event.FENCED;
import static custody.api.JobReport.Event.FINISHED;
import static custody.api.JobReport.Event.STOPPED;
import static custody.client.worker.Orders.start;
import static custody.client.worker.Orders.stop;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.JobReport;
import custody.api.Order;
import custody.api.Replies;
import custody.api.Write;
import custody.lineage.Hashes;
import custody.lineage.Receipts;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's life on one worker, and the races in it. */
class WorkerCoreTest {
  private final Bench bench = new Bench(Counter.every(1000));

  @Test
  void aStopThatWantsNoStateGetsNone() {
    bench.create("j");
    bench.runFor(0);
    Order.Builder stop = Orders.stop("j", 1).toBuilder();
    stop.getStopBuilder().setWithoutState(true);

    bench.order(stop.build());
    long paid = bench.sink.lastStep("j");
    bench.runFor(120_000);

    assertThat(bench.reports(STOPPED)).singleElement().matches(report -> !report.hasState());
    assertThat(bench.sink.lastStep("j")).isPositive().isEqualTo(paid);
  }

  @Test
  void paysItsFirstStepAtOnceAndThenFollowsTheDelay() {
    bench.create("j");
    bench.runFor(999);
    assertThat(bench.sink.amounts("j")).containsExactly(1L);
    bench.runFor(1001);
    assertThat(bench.sink.amounts("j")).containsExactly(1L, 3L, 6L);
  }

  @Test
  void aSlowSinkDoesNotStretchThePeriod() {
    bench.create("j");
    bench.runFor(0);
    bench.skip(1000);
    bench.compute();
    bench.skip(340);
    bench.runFor(660);
    assertThat(bench.sink.lastStep("j")).isEqualTo(3);
  }

  @Test
  void aJobThatIsFasterThanTheAlarmsKeepsItsPace() {
    var fast = new Bench(Counter.every(10));
    fast.create("j");
    fast.runFor(10_000);
    assertThat(fast.sink.lastStep("j")).isEqualTo(1001);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600_000, 0, 9_999_999_999L})
  void aStartPaysWhenDueWhateverTheZonesClockSays(long waitMs) {
    var hourly = new Bench(Counter.every(3_600_000));
    hourly.create("j");
    hourly.runFor(0);
    hourly.sink.open("j", 2);
    hourly.order(waiting(start("j", 2, 1, 1), waitMs));
    assertThat(hourly.tasks.isEmpty()).isEqualTo(waitMs > 0);
    hourly.runFor(3_599_999);
    assertThat(hourly.sink.lastStep("j")).isEqualTo(1);
    hourly.runFor(1);
    assertThat(hourly.sink.lastStep("j")).isEqualTo(2);
  }

  private static Order waiting(Order order, long waitMs) {
    return Order.newBuilder().setStart(order.getStart().toBuilder().setWaitMs(waitMs)).build();
  }

  @ParameterizedTest(name = "the machine was suspended: {0}")
  @ValueSource(booleans = {true, false})
  void afterItsWallClockLeapsAJobPaysWhenDue(boolean wasSuspended) {
    var hourly = new Bench(Counter.every(3_600_000));
    hourly.create("j");
    hourly.runFor(0);
    hourly.core.onWallClock(0, hourly.nowMs);
    hourly.suspendedMs = wasSuspended ? 3_000_000 : 0;
    hourly.core.onWallClock(3_000_000, hourly.nowMs);

    hourly.runFor(3_599_999 - hourly.suspendedMs);
    assertThat(hourly.sink.lastStep("j")).isEqualTo(1);
    hourly.runFor(1);
    assertThat(hourly.sink.lastStep("j")).isEqualTo(2);
  }

  @Test
  void theLongestDelayDoesNotOverflow() {
    var patient = new Bench(new Counter(Duration.ofSeconds(Long.MAX_VALUE), 3));
    patient.skip(5);
    patient.create("j");
    patient.runFor(10_000);
    assertThat(patient.sink.lastStep("j")).isEqualTo(1);
  }

  @Test
  void aStopDoesNotWaitForAPaymentInFlight() {
    bench.create("j");
    bench.runFor(1000);
    bench.skip(1000);
    bench.compute();
    assertThat(bench.writes()).extracting(Write::getStep).containsExactly(3L);

    bench.order(stop("j", 1));

    JobReport stopped = bench.reports(STOPPED).getFirst();
    assertThat(stopped.getStep()).isEqualTo(2);
    assertThat(stopped.getState()).isEqualTo(Counter.stateAfter(2));
    assertThat(stopped.getDueMs()).isEqualTo(2000);
    assertThat(stopped.getReceipt())
        .isEqualTo(Receipts.of("j", 2, Hashes.state(Orders.SALT, stopped.getState()), 2000, false));
  }

  @Test
  void aStepThatEndsAfterTheStopIsNotPaid() {
    bench.create("j");
    bench.order(stop("j", 1));
    assertThat(bench.reports(STOPPED)).hasSize(1);
    bench.runFor(5000);
    assertThat(bench.sink.lastStep("j")).isZero();
  }

  @Test
  void everyStopIsAnsweredButOnlyItsOwnEpochGivesAState() {
    bench.sink.open("later", 3);
    bench.sink.open("earlier", 1);
    bench.order(start("later", 3, 0, 0), start("earlier", 1, 0, 0));
    bench.runFor(0);
    bench.order(stop("later", 2), stop("earlier", 2), stop("unknown", 2));
    assertThat(bench.reports(STOPPED))
        .hasSize(3)
        .allMatch(report -> report.getEpoch() == 2 && !report.hasState());
    assertThat(bench.core.epochOf("later")).isEqualTo(3);
    assertThat(bench.core.jobCount()).isEqualTo(1);
  }

  @Test
  void onlyALaterEpochReplacesARun() {
    bench.order(start("j", 2, 0, 0), start("j", 2, 5, 5), start("j", 1, 6, 6));
    bench.compute();
    bench.order(start("j", 3, 7, 7));
    bench.compute();
    assertThat(bench.writes()).extracting(Write::getStep).containsExactly(1L, 8L);
  }

  @Test
  void anEpochThatStartsAgainFromAnOlderStateCatchesUp() {
    bench.create("j");
    bench.runFor(4000);
    bench.order(stop("j", 1), start("j", 1, 0, 0));
    bench.runFor(999);
    assertThat(bench.sink.lastStep("j")).isEqualTo(5);
    bench.runFor(1);
    assertThat(bench.sink.amounts("j")).containsExactly(1L, 3L, 6L, 10L, 15L, 21L);
  }

  @Test
  void aReplyToAnEarlierRunOfTheSameEpochConfirmsNothing() {
    bench.create("j");
    bench.runFor(1000);
    bench.skip(1000);
    bench.compute();
    Replies late = bench.sink.answer(Bench.take(bench.toSink).getFirst());
    bench.order(stop("j", 1), start("j", 1, 0, 0));
    bench.compute();

    bench.core.onReplies(0, late, bench.nowMs);
    bench.order(stop("j", 1));

    assertThat(bench.reports(STOPPED)).extracting(JobReport::getStep).containsExactly(2L, 0L);
  }

  @Test
  void aRepeatedReplyDoesNotConfirmTheNextStep() {
    bench.create("j");
    bench.compute();
    Replies reply = bench.sink.answer(Bench.take(bench.toSink).getFirst());
    bench.core.onReplies(0, reply, bench.nowMs);
    bench.skip(1000);
    bench.compute();

    bench.core.onReplies(0, reply, bench.nowMs);
    bench.order(stop("j", 1));

    assertThat(bench.reports(STOPPED)).extracting(JobReport::getStep).containsExactly(1L);
  }

  @Test
  void recoversWhenTheSinkIsFurtherOnThanTheStartSaid() {
    bench.create("j");
    bench.runFor(2000);
    bench.sink.open("j", 2);
    bench.order(start("j", 2, 0, 1));
    bench.runFor(1000);
    assertThat(bench.sink.amounts("j")).containsExactly(1L, 3L, 6L, 10L);
  }

  @Test
  void failsWhenItsStateIsAheadOfTheSink() {
    bench.sink.open("j", 1);
    bench.order(start("j", 1, 5, 5));
    bench.runFor(0);
    assertThat(bench.reports(FAILED).getFirst().getProblem())
        .isEqualTo("step 6 cannot follow the sink's last step, 0");
  }

  /** Orleans #11030 left the losing activation running. */
  @Test
  void aWorkerThatWakesAfterItsJobMovedStopsWithoutPaying() {
    bench.create("j");
    bench.runFor(0);
    bench.sink.open("j", 2);

    bench.skip(60_000);
    bench.runFor(5000);

    assertThat(bench.sink.lastStep("j")).isEqualTo(1);
    assertThat(bench.reports(FENCED)).extracting(JobReport::getEpoch).containsExactly(1L);
    assertThat(bench.core.jobCount()).isZero();
  }

  /** etcd #11456 granted a lock after its lease had expired. */
  @Test
  void aStartThatArrivesAfterTheJobLeftRunsNothing() {
    bench.core.onOrders(Orders.of(2, 5, stop("j", 1)), 0);
    bench.core.onOrders(Orders.of(2, 5, start("j", 1, 0, 0)), 0);
    bench.core.onOrders(Orders.of(2, 4, start("j", 1, 0, 0)), 0);
    bench.core.onOrders(Orders.of(1, 9, start("j", 1, 0, 0)), 0);
    bench.poll();
    assertThat(bench.tasks).isEmpty();
    assertThat(bench.core.jobCount()).isZero();
  }

  @Test
  void aLateStartThatLooksNewIsFencedByTheSink() {
    bench.sink.open("j", 2);
    bench.order(start("j", 1, 0, 0));
    bench.runFor(5000);
    assertThat(bench.sink.lastStep("j")).isZero();
    assertThat(bench.core.jobCount()).isZero();
  }

  @Test
  void keepsPayingWithoutItsZoneAndThenOffersTheMissedCheckpoint() {
    bench.create("j");
    bench.runFor(100_000);
    bench.core.onZoneDisconnected();
    bench.runFor(149_000);
    bench.core.onZoneConnected();
    bench.runFor(1000);
    assertThat(bench.reports(CHECKPOINT))
        .allMatch(report -> report.getState().equals(Counter.stateAfter(report.getStep())))
        .extracting(JobReport::getStep)
        .containsExactly(100L, 250L);
  }

  @Test
  void repeatsFinishedUntilItIsStopped() {
    var brief = new Bench(new Counter(Duration.ZERO, 2));
    brief.core.onZoneDisconnected();
    brief.create("j");
    brief.runFor(100);
    brief.core.onZoneConnected();
    brief.runFor(2 * RunningJobs.REPEAT_FINISHED_MS);
    brief.order(stop("j", 1));
    brief.runFor(60_000);
    assertThat(brief.reports(FINISHED)).hasSize(2);
    assertThat(brief.sink.amounts("j")).containsExactly(1L, 3L);
  }

  @Test
  void aJobThatMovesAfterItsFinalStepFinishesThereWithoutPaying() {
    var brief = new Bench(new Counter(Duration.ZERO, 2));
    brief.create("j");
    brief.runFor(0);
    brief.order(stop("j", 1));

    brief.sink.open("j", 2);
    brief.order(start("j", 2, brief.reports(STOPPED).getFirst().getStep(), 2));
    brief.runFor(0);

    assertThat(brief.sink.payments()).isEqualTo(2);
    assertThat(brief.reports(FINISHED)).extracting(JobReport::getEpoch).containsExactly(1L, 2L);
  }
}

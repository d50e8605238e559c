package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Effect;
import custody.api.Footprint;
import custody.api.JobReport;
import custody.api.Order;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.WriteReply;
import custody.api.Written;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a worker may hold and send while the sink is slow or its jobs are big. */
class WorkerLimitsTest {
  private static final ByteString BIG = ByteString.copyFrom(new byte[1 << 20]);

  private final List<Long> computed = new ArrayList<>();
  private final Bench bench =
      new Bench(
          new ScriptedJob(
              Counter.KIND,
              (state, number) -> {
                computed.add(number);
                ByteString next = ByteString.copyFrom(state.asReadOnlyByteBuffer());
                return new Step.Continue(Counter.pay(1), next, Duration.ofMillis(10));
              }));

  @Test
  void aStepThatFindsNoThreadIsOverdueUntilItFindsOne() {
    bench.create("j");
    for (int second = 0; second < 20; second++) {
      bench.core.onComputed(new Computed.Stalled(bench.tasks.removeFirst(), 0), bench.nowMs);
      bench.skip(Stalls.RETRY_MS);
    }
    assertThat(bench.core.status(bench.nowMs).overdueMs()).isEqualTo(20 * Stalls.RETRY_MS);

    bench.runFor(0);
    assertThat(bench.sink.lastStep("j")).isOne();
    assertThat(bench.core.status(bench.nowMs).overdueMs()).isZero();
  }

  @Test
  void statesGrowOnlyAsFarAsThereIsRoomAndTheRestWaitUnpaid() {
    var small = new Bench(new ScriptedJob(Counter.KIND, (_, _) -> asleep(BIG)), 10 << 20);
    List<String> jobs = IntStream.range(0, 15).mapToObj(i -> "job-" + i).toList();
    jobs.forEach(small::create);

    // All are computed before the core hears of any, as on a thread that runs ahead of it.
    List<Computed> results =
        Bench.take(small.tasks).stream().map(it -> it.compute(small.job)).toList();
    assertThat(results).filteredOn(Computed.Stepped.class::isInstance).hasSize(9);
    results.forEach(result -> small.core.onComputed(result, 0));
    small.runFor(30_000);

    WorkerStatus status = small.core.status(small.nowMs);
    assertThat(status.paidSteps()).isEqualTo(9);
    assertThat(status.failedJobs()).isZero();
    assertThat(status.overdueMs()).isEqualTo(30_000);
    assertThat(status.usedBytes()).isEqualTo(15 * Footprint.of(BIG.size()));

    jobs.subList(0, 6).forEach(job -> small.order(Orders.stop(job, 1)));
    small.runFor(Stalls.RETRY_MS);
    assertThat(jobs).allMatch(job -> small.sink.lastStep(job) == 1);
    assertThat(small.core.status(small.nowMs).overdueMs()).isZero();
    assertThat(small.core.status(small.nowMs).usedBytes()).isEqualTo(9 * Footprint.of(BIG.size()));
  }

  @Test
  void aStartThatDoesNotFitIsLeftForTheZoneToPlaceAgain() {
    var small = new Bench(Counter.every(1000), Footprint.of(100));
    small.create("first");
    small.create("second");

    assertThat(small.core.jobCount()).isOne();
    assertThat(small.core.epochOf("second")).isZero();
  }

  @Test
  void whileTheSinkIsDownOnlyAWindowOfStepsIsComputed() {
    bench.core.onSinkDisconnected(0);
    List<String> jobs = startBig(200);
    bench.computeAll();
    bench.skip(60_000);
    // Each job's first step is computed twice.
    assertThat(computed.size() / 2).isBetween(1, 32);
    assertThat(bench.core.status(bench.nowMs).overdueMs()).isEqualTo(60_000);

    bench.core.onSinkConnected(0);
    bench.runFor(0);
    assertThat(jobs).allMatch(job -> bench.sink.lastStep(job) >= 1);
  }

  @Test
  void bigCheckpointsKeepToTheirPaceAndEachJobGetsItsTurn() {
    List<String> jobs = startBig(8);
    bench.runFor(1100);
    assertThat(bench.reports(JobReport.Event.CHECKPOINT)).hasSizeBetween(1, 3);
    bench.job = new ScriptedJob(Counter.KIND, (state, _) -> asleep(state));
    bench.runFor(4000);
    assertThat(bench.reports(JobReport.Event.CHECKPOINT))
        .extracting(JobReport::getJob)
        .containsExactlyElementsOf(jobs);
  }

  @Test
  void aWriteThatCameBeforeItsEpochIsRepeatedAtOnceAndThenLessOftenButNotComputedAgain() {
    startBig(1);
    bench.computeAll();
    computed.clear();
    var sentAtMs = new ArrayList<Long>();
    while (sentAtMs.size() < 5) {
      if (bench.toSink.isEmpty()) {
        bench.skip(bench.core.nextPollMs() - bench.nowMs);
        continue;
      }
      sentAtMs.add(bench.nowMs);
      var notYet =
          WriteReply.newBuilder()
              .addResults(Written.newBuilder().setResult(Written.Result.NOT_YET));
      var reply = Reply.newBuilder().setId(bench.toSink.removeFirst().getRequests(0).getId());
      bench.core.onReplies(
          0, Replies.newBuilder().addReplies(reply.setWrite(notYet)).build(), bench.nowMs);
      bench.poll();
    }
    assertThat(sentAtMs).containsExactly(0L, 0L, 50L, 150L, 350L);
    assertThat(bench.tasks).isEmpty();
    assertThat(computed).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void jobsWhoseEpochsStayUnopenedHoldUpNoOthers(long waitMs) {
    bench.job =
        new ScriptedJob(
            Counter.KIND,
            (state, _) ->
                new Step.Continue(
                    Counter.pay(1),
                    ByteString.copyFrom(state.asReadOnlyByteBuffer()),
                    Duration.ofSeconds(1)));
    bench.create("own");
    List<String> arrivals = IntStream.range(0, 40).mapToObj(i -> "arrival-" + i).toList();
    for (String job : arrivals) {
      bench.sink.expect(job);
      Order.Builder order = Orders.start(job, 1, 0, 0).toBuilder();
      order.getStartBuilder().setState(BIG).setWaitMs(waitMs);
      bench.order(order.build());
    }
    bench.runFor(3000);
    bench.create("new");
    bench.runFor(3000);
    assertThat(bench.sink.lastStep("own")).isGreaterThanOrEqualTo(6);
    assertThat(bench.sink.lastStep("new")).isGreaterThanOrEqualTo(3);

    bench.sink.open(arrivals.getLast(), 1);
    bench.runFor(2000);
    assertThat(bench.sink.lastStep(arrivals.getLast())).isPositive();
  }

  @Test
  void aTrialCoversTheStepAfterAReplayAndWaitsForNoSink() {
    Order start = Orders.start("j", 2, 0, 3);
    bench.order(start.toBuilder().setStart(start.getStart().toBuilder().setTrial(true)).build());
    assertThat(bench.reports(JobReport.Event.TRIED)).isEmpty();
    bench.compute();
    assertThat(computed).containsExactly(1L, 2L, 3L, 4L);
    assertThat(bench.reports(JobReport.Event.TRIED)).hasSize(1);
  }

  @Test
  void anIdleWorkerNoticesASilentSink() {
    bench.runFor(10_000);
    assertThat(bench.core.status(bench.nowMs).isReady()).isTrue();
    bench.answersProbes = false;
    bench.runFor(SinkWrites.PROBE_EVERY_MS + SinkWrites.UNREACHABLE_AFTER_MS);
    assertThat(bench.core.status(bench.nowMs).unreachableShards()).isOne();
    bench.answersProbes = true;
    bench.runFor(SinkWrites.PROBE_EVERY_MS);
    assertThat(bench.core.status(bench.nowMs).isReady()).isTrue();
  }

  @Test
  void aStateIsKeptInSmallArraysOfItsOwn() {
    byte[] file = new byte[3 << 20];
    ByteString part = UnsafeByteOperations.unsafeWrap(file).substring(1 << 20, 2 << 20);
    bench.job = new ScriptedJob(Counter.KIND, (_, _) -> asleep(part));
    bench.create("j");
    bench.runFor(0);
    Arrays.fill(file, (byte) 1);
    bench.order(Orders.stop("j", 1));

    ByteString kept = bench.reports(JobReport.Event.STOPPED).getFirst().getState();
    assertThat(kept.equals(BIG))
        .as("untouched by a change to the array that it came from")
        .isTrue();
    assertThat(kept.asReadOnlyByteBufferList()).allMatch(piece -> piece.remaining() <= 64 << 10);
  }

  @Test
  void stepsWithManyEffectsAreComputedOnlyAsFastAsTheSinkTakesThem() {
    List<Effect> wages = Collections.nCopies(1000, Counter.pay(1).getFirst());
    bench.job =
        new ScriptedJob(
            Counter.KIND,
            (state, number) -> {
              computed.add(number);
              return new Step.Continue(wages, state, Duration.ofDays(30));
            });
    List<String> jobs = IntStream.range(0, 400).mapToObj(i -> "firm-" + i).toList();
    jobs.forEach(bench::create);
    bench.computeAll();
    // Each job's first step is computed twice.
    assertThat(computed.size() / 2).isBetween(1, 130);

    bench.runFor(0);
    assertThat(jobs).allMatch(job -> bench.sink.lastStep(job) == 1);
  }

  @Test
  void slowStepsWithBigStatesDoNotAllBeginAtOnce() {
    startBig(400);
    int begun = 0;
    while (!bench.tasks.isEmpty()) {
      begun++;
      bench.core.onComputed(new Computed.Slow(bench.tasks.removeFirst()), 0);
      bench.poll();
    }
    assertThat(begun).isBetween(33, 170);
  }

  @Test
  void aJobThatFallsEverFurtherBehindIsAsLateAsItsScheduleSays() {
    bench.job = Counter.every(1000);
    bench.create("j");
    bench.runFor(0);
    for (int step = 0; step < 20; step++) {
      bench.skip(3000);
      bench.compute();
      bench.pay();
    }
    assertThat(bench.core.status(bench.nowMs).overdueMs()).isBetween(36_000L, 40_000L);

    bench.runFor(0);
    assertThat(bench.core.status(bench.nowMs).overdueMs()).isZero();
  }

  @Test
  void aJobWithNoDelayIsNotLateHoweverFarItsSinkIs() {
    bench.job = Counter.every(0);
    bench.create("j");
    for (int step = 0; step < 100; step++) {
      bench.skip(250);
      bench.compute();
      bench.pay();
    }
    assertThat(bench.core.status(bench.nowMs).paidSteps()).isGreaterThan(90);
    assertThat(bench.core.status(bench.nowMs).overdueMs()).isLessThanOrEqualTo(250);
  }

  @Test
  void aLongSleepIsCheckedWithTheSinkBeforeItEnds() {
    bench.job = new ScriptedJob(Counter.KIND, (state, _) -> asleep(state));
    bench.create("j");
    bench.runFor(0);
    // As if this worker's clock had lost four minutes in the day.
    bench.skip(Duration.ofDays(1).minusMinutes(4).toMillis());
    assertThat(bench.tasks).hasSize(1);
  }

  private static Step asleep(ByteString state) {
    return new Step.Continue(Counter.pay(1), state, Duration.ofDays(1));
  }

  private List<String> startBig(int count) {
    List<String> jobs = IntStream.range(0, count).mapToObj(i -> "big-" + i).toList();
    for (String job : jobs) {
      bench.sink.open(job, 1);
      Order start = Orders.start(job, 1, 0, 0);
      bench.order(start.toBuilder().setStart(start.getStart().toBuilder().setState(BIG)).build());
    }
    return jobs;
  }
}

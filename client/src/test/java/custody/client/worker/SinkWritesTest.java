package custody.client.worker;

import static java.time.Duration.ofDays;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Effect;
import custody.api.Order;
import custody.api.Refusal;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Requests;
import custody.api.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Payments over a link that loses messages and goes dark. */
class SinkWritesTest {
  private final Bench bench = new Bench(Counter.every(1000));

  @Test
  void resendsWithBackoffAndTakesALateAnswerToTheFirstCopy() {
    bench.create("j");
    bench.computeAll();
    Requests first = Bench.take(bench.toSink).getFirst();
    var resentAtMs = new ArrayList<Long>();
    while (resentAtMs.size() < 4) {
      bench.skip(bench.core.nextPollMs() - bench.nowMs);
      Bench.take(bench.toSink).forEach(_ -> resentAtMs.add(bench.nowMs));
    }
    assertThat(resentAtMs).containsExactly(750L, 2250L, 5250L, 8250L);

    bench.core.onReplies(0, bench.sink.answer(first), bench.nowMs);
    bench.skip(1000);
    bench.computeAll();
    assertThat(bench.writes()).extracting(Write::getStep).containsExactly(2L);
  }

  @Test
  void aSilentSinkGetsFewCopiesAndEachAnswerBringsMore() {
    List<String> jobs = startJobs(50_000);
    bench.computeAll();
    assertThat(bytesOf(Bench.take(bench.toSink))).isGreaterThan(3 * SinkWrites.COPIES_BYTES);

    bench.skip(SinkWrites.FIRST_RESEND_MS);

    assertThat(bytesOf(bench.toSink)).isBetween(1, 2 * SinkWrites.COPIES_BYTES);
    bench.runFor(0);
    assertThat(jobs).allMatch(job -> bench.sink.lastStep(job) == 1);
  }

  @Test
  void aLostFirstPaymentIsSentAgainWhilePeriodicOnesGoUnanswered() {
    startJobs(100_000);
    bench.runFor(0);
    bench.skip(60_000);
    bench.computeAll();
    bench.skip(SinkWrites.FIRST_RESEND_MS);
    bench.create("new");
    bench.computeAll();
    bench.toSink.clear();

    bench.skip(SinkWrites.FIRST_RESEND_MS);

    assertThat(bench.writes()).extracting(Write::getJob).containsExactly("new");
  }

  @Test
  void nothingIsCopiedUntilALaterRequestIsAnswered() {
    bench.create("j");
    bench.computeAll();
    bench.toSink.clear();
    bench.answersProbes = false;
    for (int second = 0; second < 100; second++) {
      bench.skip(1000);
    }
    assertThat(bench.toSink).isEmpty();

    bench.answersProbes = true;
    bench.runFor(1000);
    assertThat(bench.sink.lastStep("j")).isPositive();
  }

  @Test
  void aCarrierThatLosesNothingGetsNoCopyOfWhatSmallMessagesOvertake() {
    bench.core.onSinkConnected(0, /* isLossless= */ true);
    bench.create("j");
    bench.computeAll();
    bench.toSink.clear();
    bench.runFor(50_000);

    assertThat(bench.sink.lastStep("j")).isZero();
  }

  @Test
  void aReplyThatWasHeldUpDoesNotDelayTheNextStep() {
    var slow = new Bench(Counter.every(40_000));
    slow.create("j");
    slow.runFor(39_000);
    slow.skip(1000);
    slow.computeAll();
    Replies heldUp = slow.sink.answer(Bench.take(slow.toSink).getFirst());
    slow.nowMs += 20_000;
    slow.core.onReplies(0, heldUp, slow.nowMs);

    slow.runFor(19_000);
    assertThat(slow.sink.lastStep("j")).isEqualTo(2);
    slow.runFor(1250);
    assertThat(slow.sink.lastStep("j")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedBatchIsSentAgain(boolean isLossless) {
    bench.core.onSinkConnected(0, isLossless);
    bench.answersProbes = false;
    bench.create("j");
    bench.computeAll();
    long id = Bench.take(bench.toSink).getFirst().getRequests(0).getId();
    var overload = Refusal.newBuilder().setCode(Refusal.Code.RESOURCE_EXHAUSTED);
    bench.core.onReplies(
        0,
        Replies.newBuilder().addReplies(Reply.newBuilder().setId(id).setRefusal(overload)).build(),
        0);
    bench.runFor(SinkWrites.FIRST_RESEND_MS);
    assertThat(bench.sink.lastStep("j")).isEqualTo(1);
  }

  @Test
  void resendsAtOnceOnANewStreamButNotForStoppedJobs() {
    List.of("a", "b").forEach(bench::create);
    bench.computeAll();
    Requests first = Bench.take(bench.toSink).getFirst();
    bench.core.onSinkDisconnected(0);
    bench.order(Orders.stop("a", 1));
    bench.core.onSinkConnected(0);
    bench.poll();
    assertThat(bench.writes()).extracting(Write::getJob).containsExactly("b");
    assertThat(bench.toSink.getFirst().getRequests(0).getId())
        .isNotEqualTo(first.getRequests(0).getId());
  }

  @Test
  void stepsThatFallDueTogetherShareAMessage() {
    for (int i = 0; i < 40; i++) {
      bench.runFor(1);
      bench.create("j" + i);
    }
    bench.runFor(1000);
    bench.skip(10);
    bench.computeAll();
    assertThat(bench.toSink).hasSize(1);
    assertThat(bench.writes()).hasSize(40);
  }

  @Test
  void aBacklogIsBoundedInFlightAndAnArrivalOvertakesIt() {
    List<String> jobs = startJobs(100_000);
    bench.runFor(0);
    bench.core.onSinkDisconnected(0);
    bench.skip(60_000);
    bench.computeAll();
    assertThat(bench.toSink).isEmpty();

    bench.core.onSinkConnected(0);
    bench.poll();
    List<Requests> backlog = Bench.take(bench.toSink);
    assertThat(bytesOf(backlog)).isLessThan(WriteWindow.LEAST_BYTES + SinkWrites.BATCH_BYTES);

    bench.create("new");
    bench.computeAll();
    assertThat(bench.writes()).extracting(Write::getJob).containsExactly("new");
    assertThat(bench.toSink).allMatch(sent -> sent.getRequests(0).getWrite().getArrivals());
    assertThat(backlog).noneMatch(sent -> sent.getRequests(0).getWrite().getArrivals());

    bench.toSink.addAll(backlog);
    bench.runFor(0);
    assertThat(jobs).allMatch(job -> bench.sink.lastStep(job) >= 2);
  }

  @Test
  void writesGatherWhileAnOldBatchIsUnansweredAndGoOnceItIsAnswered() {
    bench.create("old");
    bench.computeAll();
    List<Requests> old = Bench.take(bench.toSink);
    bench.skip(SinkWrites.BEHIND_AFTER_MS);
    bench.toSink.clear();

    for (int i = 0; i < 25; i++) {
      bench.create("j" + i);
      bench.computeAll();
      bench.skip(SinkWrites.GATHER_MS / 10);
    }

    assertThat(bench.toSink)
        .map(sent -> sent.getRequests(0).getWrite())
        .filteredOn(it -> it.getWritesCount() > 0 && !it.getWrites(0).getJob().equals("old"))
        .map(it -> it.getWrites(0).getJob())
        .as("the first job of each batch, or of its copy")
        .containsOnly("j0", "j1", "j10");
    bench.toSink.clear();
    bench.core.onReplies(0, bench.sink.answer(old.getFirst()), bench.nowMs);
    bench.poll();
    assertThat(bench.writes()).extracting(Write::getJob).contains("j24");
  }

  /** Their epochs have not reached the sink, which holds each request and then says NOT_YET. */
  @Test
  void arrivalsThatTheSinkHoldsBackStopNoOtherJob() {
    bench.create("own");
    bench.runFor(0);
    var effect = Effect.newBuilder().setPayer("a").setPayee("b").setCurrency("EUR");
    var payroll = Collections.nCopies(300, effect.setReference("r".repeat(140)).build());
    Job counter = bench.job;
    bench.job =
        new ScriptedJob(Counter.KIND, (state, _) -> new Step.Continue(payroll, state, ofDays(1)));
    bench.order(
        IntStream.range(0, 1000)
            .mapToObj(i -> Orders.start("p" + i, 1, 0, 0))
            .toArray(Order[]::new));
    bench.computeAll();
    Bench.take(bench.toSink);

    bench.job = counter;
    bench.skip(1010);
    bench.computeAll();
    assertThat(bench.writes()).extracting(Write::getJob).contains("own");
  }

  private List<String> startJobs(int count) {
    List<String> jobs = IntStream.range(0, count).mapToObj(i -> "job-" + i).toList();
    jobs.forEach(job -> bench.sink.open(job, 1));
    bench.order(jobs.stream().map(job -> Orders.start(job, 1, 0, 0)).toArray(Order[]::new));
    return jobs;
  }

  private static int bytesOf(List<Requests> messages) {
    return messages.stream().mapToInt(Requests::getSerializedSize).sum();
  }
}

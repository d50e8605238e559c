package custody.client.worker;

import static custody.api.JobReport.Event.FAILED;
import static custody.api.JobReport.Event.STOPPED;
import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.JobReport;
import custody.api.Limits;
import custody.api.Order;
import custody.client.worker.ScriptedJob.Script;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A bad job is reported, pays nothing wrong and harms no other. */
class BadJobTest {
  private static final ByteString BAD = ByteString.copyFromUtf8("bad");

  @SuppressWarnings("NullAway") // A job that nobody has checked may return null.
  static Stream<Arguments> badSteps() {
    var calls = new AtomicLong();
    Effect big = Counter.pay(1).getFirst().toBuilder().setReference("x".repeat(64 << 10)).build();
    Effect cut = Counter.pay(1).getFirst().toBuilder().setPayee("Cafe😀".substring(0, 5)).build();
    ByteString huge = ByteString.copyFrom(new byte[Limits.STATE_BYTES + 1]);
    return Stream.of(
        bad("threw java.io.IOException: no", (_, _) -> raise(new IOException("no"))),
        bad("threw java.lang.StackOverflowError", (_, _) -> raise(new StackOverflowError())),
        bad("threw java.lang.Exception: xx", (_, _) -> raise(new Exception("x".repeat(9999)))),
        bad("returned null", (_, _) -> null),
        bad("is negative", (s, _) -> new Step.Continue(List.of(), s, Duration.ofMillis(-1))),
        bad("1001 effects", (_, _) -> new Step.Finish(Collections.nCopies(1001, big))),
        bad("bytes of effects", (_, _) -> new Step.Finish(List.of(big))),
        bad("half of a character", (_, _) -> new Step.Finish(List.of(cut))),
        bad("bytes of state", (_, _) -> new Step.Continue(List.of(), huge, ZERO)),
        bad("different results", (_, _) -> new Step.Finish(Counter.pay(calls.incrementAndGet()))),
        bad(
            "gave different results",
            (_, _) ->
                new Step.Continue(List.of(), Counter.stateAfter(calls.incrementAndGet()), ZERO)));
  }

  @ParameterizedTest
  @MethodSource("badSteps")
  void failsAlone(String problem, Script script) {
    Job good = Counter.every(1000);
    var bench =
        new Bench(
            new ScriptedJob(
                Counter.KIND, (s, n) -> s.equals(BAD) ? script.step(s, n) : good.step(s, n)));
    Order.Builder start = Orders.start("bad", 1, 0, 0).toBuilder();
    start.getStartBuilder().setState(BAD);
    bench.sink.open("bad", 1);
    bench.order(start.build());
    bench.create("good");

    bench.runFor(2000);
    bench.order(Orders.stop("bad", 1));

    assertThat(bench.reports(FAILED)).hasSize(1);
    assertThat(bench.reports(FAILED).getFirst().getProblem())
        .startsWith("step 1 ")
        .contains(problem)
        .hasSizeLessThanOrEqualTo(Limits.REASON_CHARS);
    assertThat(bench.reports(STOPPED).getFirst().hasState()).isFalse();
    assertThat(bench.sink.lastStep("bad")).isZero();
    assertThat(bench.sink.lastStep("good")).isEqualTo(3);
  }

  @Test
  void onlyTheClassOfAnExceptionIsPublic() {
    var bench = new Bench(Counter.every(1000));
    Order.Builder start = Orders.start("j", 1, 0, 0).toBuilder();
    start.getStartBuilder().setState(ByteString.copyFromUtf8("secret"));
    bench.order(start.build());
    bench.compute();
    JobReport failed = bench.reports(FAILED).getFirst();
    assertThat(failed.getProblem()).contains("secret");
    assertThat(failed.getPublicProblem()).isEqualTo("step 1 threw java.lang.NumberFormatException");
  }

  @Test
  void anUnknownKindFails() {
    var bench = new Bench(Counter.every(1000));
    Order.Builder start = Orders.start("j", 1, 0, 0).toBuilder();
    start.getStartBuilder().setKind("other");
    bench.order(start.build());
    assertThat(bench.reports(FAILED).getFirst().getProblem()).contains("no job of kind \"other\"");
    assertThat(bench.tasks).isEmpty();
  }

  private static Arguments bad(String problem, Script script) {
    return argumentSet(problem, problem, script);
  }

  private static <T extends Throwable> Step raise(T thrown) throws T {
    throw thrown;
  }
}

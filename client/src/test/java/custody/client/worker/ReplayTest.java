package custody.client.worker;

import static custody.api.JobReport.Event.CHECKPOINT;
import static custody.api.JobReport.Event.FAILED;
import static custody.api.JobReport.Event.FINISHED;
import static custody.api.JobReport.Event.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.JobReport;
import custody.api.Request;
import custody.api.Requests;
import custody.api.StepInput;
import custody.api.Write;
import custody.api.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R13, for a job that has paid 600 steps and starts again from its first state. */
class ReplayTest {
  private static final Job OLD = Counter.every(1000);

  private final Bench bench = new Bench(OLD);

  @BeforeEach
  void pay600Steps() {
    bench.create("j");
    bench.runFor(599_000);
    bench.toZone.clear();
    bench.ready.clear();
  }

  @Test
  void oneWriteProvesALongReplayAndTheNextStepWaitsForItsTime() {
    bench.restart("j", 0);
    while (!bench.tasks.isEmpty()) {
      bench.compute();
    }
    assertThat(bench.writes()).extracting(Write::getStep).containsExactly(600L);
    assertThat(bench.reports(CHECKPOINT)).isEmpty();
    assertThat(bench.ready).isEmpty();

    assertPaysNextInOneSecond();
    assertThat(bench.reports(CHECKPOINT)).extracting(JobReport::getStep).containsExactly(600L);
    assertThat(bench.ready).containsExactly(new WorkerCore.Ready("j", 2));
  }

  @Test
  void aStateThatDiffersIsFoundThoughNoEffectDoes() {
    changeStep(400, step -> new Step.Continue(step.effects(), padded(step.state()), step.delay()));
    changeStep(600, step -> new Step.Continue(step.effects(), padded(step.state()), step.delay()));
    assertFailsWith("step 400 differs from the ledger's");
  }

  /** An earlier release paid such steps, with "?" in place of the half. */
  @Test
  void halfACharacterInAStepThatWasPaidFailsNoReplay() {
    var cut = Counter.pay(1).getFirst().toBuilder().setPayee("😀".substring(0, 1)).build();
    changeStep(400, step -> new Step.Continue(List.of(cut), step.state(), step.delay()));
    bench.restart("j", 0);
    assertPaysNextInOneSecond();
  }

  /** One task of a live job may compute both paid steps and a new one. */
  @Test
  void norOneThatGoesOnToANewStep() {
    var cut = Counter.pay(1).getFirst().toBuilder().setPayee("😀".substring(0, 1)).build();
    var live =
        new LiveJob() {
          @Override
          public String kind() {
            return Counter.KIND;
          }

          @Override
          public Step step(ByteString state, StepContext context) {
            return new Step.Continue(List.of(cut), state, Duration.ZERO);
          }
        };
    var code = new KindVersions();
    code.add(live);
    var run = new RunningJob(Orders.start("live", 1, 0, 1).getStart(), Counter.KIND, code, 0);
    run.inputs = new LiveInputs();
    run.inputs.onAnswer(
        List.of(
            StepInput.newBuilder().setStep(1).build(), StepInput.newBuilder().setStep(2).build()),
        /* areDue= */ true);

    assertThat(new Task(run, new Room(Bench.ROOM_BYTES)).compute(live))
        .isInstanceOfSatisfying(
            Computed.Failed.class, it -> assertThat(it.problem()).startsWith("step 2 made"));
  }

  @Test
  void aJobThatEndsTooSoonIsNotReportedFinished() {
    bench.job = new Counter(Duration.ofSeconds(1), 300);
    assertFailsWith("step 300 differs from the ledger's");
  }

  @Test
  void stepsWithNoHashAreComparedByTheirEffects() {
    bench.sink.forgetHashes("j");
    changeStep(300, step -> new Step.Continue(List.of(), step.state(), step.delay()));
    assertFailsWith("step 300 differs from the ledger's");
  }

  @Test
  void aJobThatEndsAmongStepsWithNoHashFails() {
    bench.sink.forgetHashes("j");
    bench.job = new Counter(Duration.ofSeconds(1), 300);
    assertFailsWith("step 300 ends the job, but later steps were paid");
  }

  /** A job that starts early may be told of fewer steps than the ledger has. */
  @ParameterizedTest
  @CsvSource({"0, 601", "600, 600"})
  void anEffectThatTheLedgerHasIsReplayedThoughItWouldBeRefusedToday(long from, long toldOf) {
    List<Effect> refund = Counter.pay(-5);
    var paid = Write.newBuilder().setJob("j").setEpoch(1).setStep(601).addAllEffects(refund);
    var request = Request.newBuilder().setWrite(WriteRequest.newBuilder().addWrites(paid));
    bench.sink.makeDue("j");
    bench.sink.answer(Requests.newBuilder().addRequests(request).build());
    bench.sink.forgetHashes("j");
    changeStep(601, step -> new Step.Continue(refund, step.state(), step.delay()));
    changeStep(603, step -> new Step.Continue(refund, step.state(), step.delay()));

    bench.sink.open("j", 9);
    bench.order(Orders.start("j", 9, from, toldOf));
    bench.runFor(5000);

    assertThat(bench.sink.amounts("j")).endsWith(-5L, Counter.sumAfter(602));
    assertThat(bench.reports(FAILED))
        .extracting(JobReport::getProblem)
        .singleElement()
        .asString()
        .startsWith("step 603 was refused by the sink: it made an effect with a negative amount");
  }

  /** Nothing is paid or handed over meanwhile, so the old code resumes it. */
  private void assertFailsWith(String problem) {
    bench.restart("j", 0);
    bench.runFor(0);
    assertThat(bench.reports(FAILED))
        .singleElement()
        .extracting(JobReport::getPublicProblem)
        .asString()
        .startsWith(problem);
    bench.order(Orders.stop("j", 2));
    assertThat(bench.reports(FINISHED)).isEmpty();
    for (var event : List.of(CHECKPOINT, STOPPED)) {
      assertThat(bench.reports(event))
          .allMatch(it -> !it.hasState() || it.getState().equals(Counter.stateAfter(it.getStep())));
    }

    bench.job = OLD;
    bench.restart("j", 0);
    assertPaysNextInOneSecond();
  }

  private void assertPaysNextInOneSecond() {
    bench.runFor(999);
    assertThat(bench.sink.lastStep("j")).isEqualTo(600);
    bench.runFor(1);
    assertThat(bench.sink.amounts("j")).hasSize(601).endsWith(Counter.sumAfter(601));
  }

  private void changeStep(long changed, UnaryOperator<Step.Continue> change) {
    Job before = bench.job;
    bench.job =
        new ScriptedJob(
            Counter.KIND,
            (state, number) -> {
              var step = (Step.Continue) before.step(state, number);
              return number == changed ? change.apply(step) : step;
            });
  }

  private static ByteString padded(ByteString number) {
    return ByteString.copyFromUtf8("0").concat(number);
  }
}

package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import custody.api.Effect;
import custody.api.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class JobTesterTest {
  private static final Instant CUT_OFF = Instant.parse("2027-03-01T17:00:00Z");

  private static final Effect EFFECT =
      Effect.newBuilder().setPayer("a").setPayee("b").setCurrency("EUR").build();

  /** Pays the sum of its instructions, and a fee, at the cut-off. */
  private record Netting(LongSupplier fee) implements LiveJob {
    @Override
    public String kind() {
      return "netting";
    }

    @Override
    public Step step(ByteString state, StepContext context) {
      long net = Long.parseLong(state.toStringUtf8());
      for (Instruction each : context.instructions()) {
        net += Long.parseLong(each.body().toStringUtf8());
      }
      return context.time().isBefore(CUT_OFF)
          ? new Step.Await(List.of(), ByteString.copyFromUtf8("" + net), CUT_OFF)
          : new Step.Finish(List.of(EFFECT.toBuilder().setAmount(net + fee.getAsLong()).build()));
    }

    @Override
    public String query(ByteString state, String question) {
      return state.toStringUtf8();
    }
  }

  private static JobTester start(LongSupplier fee) {
    return new JobTester(new Netting(fee), ByteString.copyFromUtf8("0"), CUT_OFF.minusSeconds(60));
  }

  @Test
  void aBacklogThatMakesTooManyEffectsTakesSeveralSteps() {
    var twice =
        new LiveJob() {
          @Override
          public String kind() {
            return "twice";
          }

          @Override
          public Step step(ByteString state, StepContext context) {
            return new Step.Await(
                Collections.nCopies(2 * context.instructions().size(), EFFECT), state, Instant.MAX);
          }
        };
    var tester = new JobTester(twice, ByteString.EMPTY, CUT_OFF);

    tester.send(Collections.nCopies(600, ByteString.EMPTY));

    assertThat(tester.effects()).hasSize(1200);
  }

  @Test
  void runsAJobToItsCutOffAndNoSooner() throws Exception {
    JobTester job = start(() -> 0);
    job.send("100", "20");
    job.advance(Duration.ofSeconds(59));
    assertThat(job.query("")).isEqualTo("120");
    assertThat(job.effects()).isEmpty();

    job.advanceTo(CUT_OFF);

    assertThat(job.effects()).extracting(Effect::getAmount).containsExactly(120L);
    assertThatThrownBy(() -> job.send("1")).isInstanceOf(IllegalStateException.class);
  }

  private record Plain(Step result) implements Job {
    @Override
    public String kind() {
      return "plain";
    }

    @Override
    public Step step(ByteString state, long number) {
      return result;
    }
  }

  private record Live(Function<StepContext, Step> steps) implements LiveJob {
    @Override
    public String kind() {
      return "live";
    }

    @Override
    public Step step(ByteString state, StepContext context) {
      return steps.apply(context);
    }
  }

  @Test
  void refusesEachStepThatAWorkerOrTheSinkWould() {
    ByteString tooBig = ByteString.copyFrom(new byte[Limits.STATE_BYTES + 1]);
    Map<String, Step> steps =
        Map.of(
            "1001 effects", new Step.Finish(Collections.nCopies(1001, EFFECT)),
            "bytes of effects", paying(EFFECT.toBuilder().setReference("x".repeat(70_000))),
            "negative amount", paying(EFFECT.toBuilder().setAmount(-1)),
            "lacks a payer", paying(EFFECT.toBuilder().clearCurrency()),
            "NUL", paying(EFFECT.toBuilder().setPayee("a\0")),
            "half of a character", paying(EFFECT.toBuilder().setPayee("\uD83D")),
            "bytes of state", new Step.Continue(List.of(), tooBig, Duration.ofDays(1)),
            "only a LiveJob", new Step.SleepUntil(List.of(), ByteString.EMPTY, Instant.MAX));

    steps.forEach((problem, step) ->
        assertThatThrownBy(() -> new JobTester(new Plain(step), ByteString.EMPTY, CUT_OFF))
            .isInstanceOf(AssertionError.class)
            .hasMessageContaining(problem));
  }

  private static Step paying(Effect.Builder effect) {
    return new Step.Finish(List.of(effect.build()));
  }

  @Test
  void aStepTakesNoMoreInstructionsThanInProductionAndCannotLeaveAnyBehind() {
    var endsAtOnce =
        new Live(context ->
            context.number() == 1
                ? new Step.Await(List.of(), ByteString.EMPTY, Instant.MAX)
                : new Step.Finish(List.of()));
    var job = new JobTester(endsAtOnce, ByteString.EMPTY, CUT_OFF);
    String longest = "x".repeat(Limits.JOB_MESSAGE_BYTES);

    assertThatThrownBy(() -> job.send(longest + "x")).hasMessageContaining("the limit is");
    assertThatThrownBy(() -> job.send(longest, longest, longest, longest, "fifth"))
        .hasMessageContaining("more instructions wait");
  }

  @Test
  void aJobHearsTheRejectionOfAPaymentUnderTheIdThatItKnew() {
    var paysAgain =
        new Live(context -> {
          String rejected =
              context.instructions().stream()
                  .flatMap(it -> it.answer().stream())
                  .map(BankAnswer::getId)
                  .collect(Collectors.joining());
          var payment = EFFECT.toBuilder().setReference(context.paymentId(1) + " " + rejected);
          return new Step.Await(List.of(payment.build()), ByteString.EMPTY, Instant.MAX);
        });
    var job = new JobTester("loan", paysAgain, ByteString.EMPTY, CUT_OFF);
    String first = job.paymentIds().getFirst();

    job.reject(first, "closed");

    assertThat(job.effects())
        .extracting(Effect::getReference)
        .containsExactly(first + " ", job.paymentIds().getLast() + " " + first);
    assertThatThrownBy(() -> job.reject(first, "")).hasMessageContaining("lacks an answer");
  }

  /** Pays a hundred times the state that it inherits. */
  private static final class InCents implements LiveJob {
    @Override
    public String kind() {
      return "netting";
    }

    @Override
    public int version() {
      return 2;
    }

    @Override
    public ByteString upgrade(ByteString state, int fromVersion) {
      return state.concat(ByteString.copyFromUtf8("00"));
    }

    @Override
    public Step step(ByteString state, StepContext context) {
      return new Step.Finish(
          List.of(EFFECT.toBuilder().setAmount(Long.parseLong(state.toStringUtf8())).build()));
    }
  }

  @Test
  void aLaterVersionGoesOnFromTheConvertedState() throws Exception {
    JobTester job = start(() -> 0);
    job.send("12");

    job.upgradeTo(new InCents());
    job.advanceTo(CUT_OFF);

    assertThat(job.effects()).extracting(Effect::getAmount).containsExactly(1200L);
    job.checkReplay(new Netting(() -> 0));
    job.checkReplay(new InCents());
  }

  @Test
  void findsAStepThatIsNotDeterministic() {
    JobTester job = start(new AtomicLong()::incrementAndGet);
    assertThatThrownBy(() -> job.advanceTo(CUT_OFF)).hasMessageContaining("step 2 gave");
  }

  @Test
  void findsCodeThatCouldNotReplayTheJob() {
    JobTester job = start(() -> 0);
    job.advanceTo(CUT_OFF);

    job.checkReplay(new Netting(() -> 0));
    assertThatThrownBy(() -> job.checkReplay(new Netting(() -> 1)))
        .hasMessageContaining("step 2 gave");
  }

  @Test
  void namesTheStepThatThrew() {
    JobTester job = start(() -> 0);
    assertThatThrownBy(() -> job.send("no number"))
        .hasMessage("step 2 threw")
        .hasCauseInstanceOf(NumberFormatException.class);
  }
}

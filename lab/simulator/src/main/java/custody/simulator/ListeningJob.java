package custody.simulator;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import custody.api.Effect;
import custody.client.worker.Instruction;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A {@link PayingJob} whose payments also depend on their own ids, and on every time and
 * instruction that it has seen. It waits for the next multiple of its period. The last instruction
 * of a step can tell it how to wait, or to end.
 */
final class ListeningJob implements LiveJob {
  static final String KIND = "listening";
  static final String SLEEP = "sleep";
  static final String DELAY = "delay";
  static final String END = "end";

  /** Each such instruction makes two effects. */
  static final String PAY = "pay-";

  /** Jobs with these ids sleep. With no instruction, one throws and the other pays a bad amount. */
  static final String THROWS = "throws-if-idle";

  static final String OVERDRAWS = "overdraws-if-idle";

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step step(ByteString state, StepContext context) {
    // A negative number is never the job's last step.
    var paid = (Step.Continue) PayingJob.next(state, hashOf(context) | Long.MIN_VALUE);
    long periodMs = paid.delay().toMillis();
    Instant next = Instant.ofEpochMilli((context.time().toEpochMilli() / periodMs + 1) * periodMs);
    if (context.instructions().stream().anyMatch(it -> it.body().toStringUtf8().endsWith(END))) {
      return new Step.Finish(paid.effects());
    }
    long paying =
        context.instructions().stream()
            .filter(it -> it.body().toStringUtf8().startsWith(PAY))
            .count();
    if (paying > 0) {
      var effects = Collections.nCopies(2 * (int) paying, effectOf(1));
      paid = new Step.Continue(effects, paid.state(), paid.delay());
    }
    if (context.job().equals(THROWS) || context.job().equals(OVERDRAWS)) {
      boolean isIdle = context.number() == 2 && context.instructions().isEmpty();
      checkState(!isIdle || context.job().equals(OVERDRAWS));
      return new Step.SleepUntil(List.of(effectOf(isIdle ? -1 : 1)), paid.state(), next);
    }
    String last =
        context.instructions().isEmpty()
            ? ""
            : context.instructions().getLast().body().toStringUtf8();
    if (last.endsWith(SLEEP)) {
      return new Step.SleepUntil(paid.effects(), paid.state(), next);
    }
    return last.endsWith(DELAY) ? paid : new Step.Await(paid.effects(), paid.state(), next);
  }

  private static Effect effectOf(long amount) {
    return Effect.newBuilder()
        .setPayer("a")
        .setPayee("b")
        .setCurrency("EUR")
        .setAmount(amount)
        .build();
  }

  /** A message's own hash code differs from one JVM to the next. */
  private static int hashOf(StepContext context) {
    int hash = Objects.hash(context.job(), context.paymentId(1), context.time());
    for (Instruction it : context.instructions()) {
      Optional<ByteString> answer = it.answer().map(BankAnswer::toByteString);
      hash = Objects.hash(hash, it.number(), it.time(), it.body(), answer);
    }
    return hash;
  }

  @Override
  public String query(ByteString state, String question) {
    return new PayingJob().query(state, question);
  }
}

package custody.simulator;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import custody.client.worker.Instruction;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import java.time.Instant;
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
    String last =
        context.instructions().isEmpty()
            ? ""
            : context.instructions().getLast().body().toStringUtf8();
    if (last.endsWith(SLEEP)) {
      return new Step.SleepUntil(paid.effects(), paid.state(), next);
    }
    return last.endsWith(DELAY) ? paid : new Step.Await(paid.effects(), paid.state(), next);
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

package custody.client.deliver;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.api.AnswerForJob;
import custody.api.BankAnswer;
import custody.api.Effect;
import custody.api.Limits;
import custody.api.Payment;
import custody.client.deliver.Bank.Answer;
import custody.client.deliver.Bank.Line;
import custody.client.deliver.Bank.Outcome;
import java.util.Map;

/** Applies what the bank says of each payment to its job's queue. */
final class Answers {
  private static final String CUT = "...";

  private final Queues queues;

  Answers(Queues queues) {
    this.queues = queues;
  }

  /** Returns whether any of the first step's payments got its final answer. */
  boolean take(JobQueue queue, Map<String, Answer> answers, long nowMs) {
    Payment step = queue.steps.element();
    boolean hasAnswered = false;
    String obstacle = null;
    for (int i = 0; i < queue.postedLines; i++) {
      if (queue.isAnswered(i)) {
        continue;
      }
      var line = new Line(step, i);
      Answer answer = answers.get(line.id());
      if (answer == null) {
        obstacle = "the bank's reply left out " + line.id();
      } else if (answer.outcome() == Outcome.RETRY) {
        obstacle = "the bank asks to retry " + line.id() + ": " + answer.detail();
      } else {
        hasAnswered = true;
        queue.setAnswered(i);
        if (answer.outcome() == Outcome.REJECTED || answer.tellsJob()) {
          queues.onAnswer(forJob(line, answer));
        }
      }
    }
    queue.suspicion = 0;
    queue.refused = null;
    if (obstacle != null) {
      queues.onFailed(queue, shortened(obstacle), /* isToBlame= */ true, nowMs);
    } else if (queue.postedLines < step.getEffectsCount()) {
      queues.onPartDelivered(queue);
    } else {
      queues.onDelivered(queue);
    }
    return hasAnswered;
  }

  private static AnswerForJob forJob(Line line, Answer answer) {
    Effect effect = line.effect();
    return AnswerForJob.newBuilder()
        .setJob(line.step().getJob())
        .setAnswer(
            BankAnswer.newBuilder()
                .setId(line.id())
                .setRejected(answer.outcome() == Outcome.REJECTED)
                .setDetail(shortened(answer.detail())))
        .setStep(line.step().getStep())
        .setPayer(effect.getPayer())
        .setPayee(effect.getPayee())
        .setAmount(effect.getAmount())
        .setCurrency(effect.getCurrency())
        .setReference(effect.getReference())
        .build();
  }

  /**
   * Text from the bank, as a note may hold it. One with half of a character would be refused, so
   * this cuts between characters, and writes "?" for a half that the bank sent.
   */
  static String shortened(String text) {
    String whole = new String(text.getBytes(UTF_8), UTF_8);
    if (whole.length() <= Limits.REASON_CHARS) {
      return whole;
    }
    int end = Limits.REASON_CHARS - CUT.length();
    return whole.substring(0, Character.isLowSurrogate(whole.charAt(end)) ? end - 1 : end) + CUT;
  }
}

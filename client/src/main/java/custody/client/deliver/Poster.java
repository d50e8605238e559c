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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the queues' first steps, in batches and side by side.
 *
 * <p>One payment can make a whole request fail. So the steps of a failed request are posted again
 * in smaller and smaller batches, until the one to blame is alone. Steps that have failed before
 * have their own backoff and only half of the requests, so they never delay new ones.
 */
final class Poster {
  private static final Logger LOG = LoggerFactory.getLogger(Poster.class);
  private static final int MOST_OPEN = 32;
  private static final int BATCH_BYTES = 512 << 10;

  /** The most steps in a batch, by how often their requests have failed. */
  private static final List<Integer> BATCH_STEPS = List.of(500, 64, 8, 1);

  private static final int LOOK_FOR_LONGEST_MS = 100;
  private static final String CUT = "...";

  /** Steps that may share a request. */
  private record Lane(int batchSteps, Backoff backoff, Queue<JobQueue> waiting) {
    Lane(int batchSteps, Backoff backoff) {
      this(batchSteps, backoff, new ArrayDeque<>());
    }
  }

  private final Bank bank;
  private final Queues queues;
  private final LongSupplier clockMs;
  private final Runnable afterResult;
  private final Lane firstTries = new Lane(BATCH_STEPS.getFirst(), new Backoff());
  private final Backoff retryBackoff = new Backoff();
  private final List<Lane> retries =
      BATCH_STEPS.stream().map(steps -> new Lane(steps, retryBackoff)).toList();

  private int nextRetryLane;
  private int open;
  private int openRetries;
  private long lookForLongestAtMs = Long.MIN_VALUE;
  private long unreachableSinceMs = Long.MAX_VALUE;
  private boolean isConnected;
  private String problem = "";

  Poster(Bank bank, Queues queues, LongSupplier clockMs, Runnable afterResult) {
    this.bank = bank;
    this.queues = queues;
    this.clockMs = clockMs;
    this.afterResult = afterResult;
  }

  /** Why the last request failed, or empty. It holds nothing of a payment. */
  String problem() {
    return problem;
  }

  boolean isIdle() {
    return open == 0;
  }

  /** Whether some request has ended, and the bank does not count as unreachable. */
  boolean isConnected() {
    return isConnected;
  }

  /**
   * Only an answer ends this. A failed request does not, since with TLS 1.3 a refused certificate
   * often looks like a broken connection.
   */
  long unreachableMs() {
    return unreachableSinceMs == Long.MAX_VALUE ? 0 : clockMs.getAsLong() - unreachableSinceMs;
  }

  void post() {
    for (JobQueue next; (next = queues.nextToPost()) != null; ) {
      boolean isFirstTry = next.failures == 0 && next.source != JobQueue.Source.RELEASED;
      Lane lane =
          isFirstTry ? firstTries : retries.get(Math.min(next.failedRequests, retries.size() - 1));
      lane.waiting().add(next);
    }
    for (int idle = 0; idle < retries.size() && openRetries < MOST_OPEN / 2; ) {
      idle = postFrom(retries.get(nextRetryLane)) ? 0 : idle + 1;
      nextRetryLane = (nextRetryLane + 1) % retries.size();
    }
    while (postFrom(firstTries)) {}
    long nowMs = clockMs.getAsLong();
    boolean isStarved = firstTries.waiting().isEmpty() && !firstTries.backoff().isFailing();
    if (queues.isFull() && isStarved && nowMs >= lookForLongestAtMs) {
      lookForLongestAtMs = nowMs + LOOK_FOR_LONGEST_MS;
      queues.delayLongest();
    }
  }

  private boolean postFrom(Lane lane) {
    long sentMs = clockMs.getAsLong();
    if (lane.waiting().isEmpty() || open >= MOST_OPEN || !lane.backoff().allows(sentMs)) {
      return false;
    }
    var batch = new ArrayList<JobQueue>();
    var lines = new ArrayList<Line>();
    for (int bytes = 0; fits(lane, batch.size(), lines.size(), bytes); ) {
      JobQueue queue = lane.waiting().remove();
      Payment step = queue.steps.element();
      batch.add(queue);
      bytes += step.getSerializedSize();
      for (int i = 0; i < step.getEffectsCount(); i++) {
        if (!queue.isAnswered(i)) {
          lines.add(new Line(step, i));
        }
      }
    }
    int retry = lane.backoff() == retryBackoff ? 1 : 0;
    open++;
    openRetries += retry;
    lane.backoff().onSent(sentMs);
    bank.post(
        lines,
        result -> {
          open--;
          openRetries -= retry;
          onResult(lane, batch, result, sentMs);
          afterResult.run();
        });
    return true;
  }

  private static boolean fits(Lane lane, int steps, int payments, int bytes) {
    JobQueue next = lane.waiting().peek();
    return next != null
        && steps < lane.batchSteps()
        && bytes < BATCH_BYTES
        && payments + next.steps.element().getEffectsCount() <= Limits.EFFECTS_PER_STEP;
  }

  private void onResult(Lane lane, List<JobQueue> batch, Bank.Result result, long sentMs) {
    long nowMs = clockMs.getAsLong();
    boolean hasAnswered = false;
    switch (result) {
      case Bank.Answered(var answers) -> {
        setProblem("");
        unreachableSinceMs = Long.MAX_VALUE;
        for (JobQueue queue : batch) {
          hasAnswered |= take(queue, answers, nowMs);
        }
      }
      case Bank.Failed(String why) -> {
        setProblem(why);
        for (JobQueue queue : batch) {
          queue.failedRequests++;
          queues.onFailed(queue, problem, /* isToBlame= */ batch.size() == 1, nowMs);
        }
      }
      case Bank.Unreachable(String why) -> {
        setProblem(why);
        unreachableSinceMs = Math.min(unreachableSinceMs, nowMs);
        lane.waiting().addAll(batch);
      }
    }
    isConnected = unreachableSinceMs == Long.MAX_VALUE;
    if (hasAnswered) {
      firstTries.backoff().onSuccess();
      retryBackoff.onSuccess();
    } else {
      lane.backoff().onFailure(sentMs, nowMs);
    }
  }

  /** Returns whether any of the first step's payments got its final answer. */
  private boolean take(JobQueue queue, Map<String, Answer> answers, long nowMs) {
    Payment step = queue.steps.element();
    boolean hasAnswered = false;
    String obstacle = null;
    for (int i = 0; i < step.getEffectsCount(); i++) {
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
    if (obstacle == null) {
      queues.onDelivered(queue);
    } else {
      queue.failedRequests = 0;
      queues.onFailed(queue, shortened(obstacle), /* isToBlame= */ true, nowMs);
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

  private void setProblem(String why) {
    if (!why.isEmpty() && !shortened(why).equals(problem)) {
      LOG.warn("A request to the bank failed, and will be repeated: {}", why);
    }
    problem = shortened(why);
  }

  /**
   * Text from the bank, as a note may hold it. One with half of a character would be refused, so
   * this cuts between characters, and writes "?" for a half that the bank sent.
   */
  private static String shortened(String text) {
    String whole = new String(text.getBytes(UTF_8), UTF_8);
    if (whole.length() <= Limits.REASON_CHARS) {
      return whole;
    }
    int end = Limits.REASON_CHARS - CUT.length();
    return whole.substring(0, Character.isLowSurrogate(whole.charAt(end)) ? end - 1 : end) + CUT;
  }
}

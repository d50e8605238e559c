package custody.client.deliver;

import custody.api.Payment;
import custody.client.deliver.Bank.Line;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Steps that have fared alike, and so may share a request. */
final class Lane {
  /** Each has its own share of the open requests, so those that hang keep no others waiting. */
  enum Kind {
    FIRST_TRY(Pace.MOST_OPEN),
    /** Some request with these steps has failed, or the bank has asked to retry them. */
    SUSPECT(Pace.MOST_OPEN / 2),
    /** They have failed alone. Only these always get the whole timeout. */
    BLAMED(Pace.MOST_OPEN / 4);

    final int mostOpen;

    Kind(int mostOpen) {
      this.mostOpen = mostOpen;
    }
  }

  static final int MOST_STEPS = 500;

  private static final int BATCH_BYTES = 512 << 10;

  /** More than the sound parts of one failed batch. */
  private static final int ANSWERS_TO_DOUBLE = 8;

  /**
   * One request.
   *
   * @param isProbe it has one step, and was sent to learn whether the bank refuses everything
   */
  record Batch(List<JobQueue> steps, List<Line> payments, boolean isProbe) {}

  final Kind kind;
  final Backoff backoff;

  /** How many steps share a request after a failure. */
  final int leastSteps;

  private final Deque<JobQueue> waiting = new ArrayDeque<>();
  private int answersInARow;
  private boolean isProbeDue;

  Lane(Kind kind, int leastSteps, Backoff backoff) {
    this.kind = kind;
    this.leastSteps = leastSteps;
    this.backoff = backoff;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  void add(JobQueue queue) {
    waiting.add(queue);
  }

  /** Whether the next batch is as large as any can be, so that waiting would gain nothing. */
  boolean hasFullBatch(int mostPayments) {
    int steps = countFitting(MOST_STEPS, mostPayments);
    return steps <= mostSteps() && (steps == MOST_STEPS || steps < waiting.size());
  }

  Batch take(int mostPayments) {
    var steps = new ArrayList<JobQueue>();
    boolean isProbe = isProbeDue && waiting.size() > 1;
    isProbeDue = false;
    if (isProbe) {
      steps.add(waiting.removeLast());
    } else {
      for (int i = countFitting(mostSteps(), mostPayments); i > 0; i--) {
        steps.add(waiting.remove());
      }
    }
    var payments = new ArrayList<Line>();
    steps.forEach(queue -> queue.addUnanswered(payments, mostPayments));
    return new Batch(steps, payments, isProbe);
  }

  private int mostSteps() {
    return Math.min(MOST_STEPS, leastSteps << (answersInARow / ANSWERS_TO_DOUBLE));
  }

  /** The first always counts. If it is too large, it is posted in parts. */
  private int countFitting(int mostSteps, int mostPayments) {
    int steps = 0;
    int payments = 0;
    int bytes = 0;
    for (JobQueue queue : waiting) {
      Payment step = queue.steps.element();
      payments += step.getEffectsCount();
      if (steps == mostSteps || bytes >= BATCH_BYTES || (steps > 0 && payments > mostPayments)) {
        break;
      }
      bytes += step.getSerializedSize();
      steps++;
    }
    return steps;
  }

  /** The batch is the next to go. While all are refused, a probe goes between each two. */
  void putBack(Batch batch) {
    batch.steps().reversed().forEach(waiting::addFirst);
    isProbeDue = backoff.isAtLongest() && !batch.isProbe();
  }

  /** Batches grow again once what made them fail has gone. */
  void onAnswered() {
    answersInARow += mostSteps() < MOST_STEPS ? 1 : 0;
  }

  void onFailed() {
    answersInARow = 0;
  }
}

package custody.client.deliver;

import custody.client.deliver.Lane.Batch;
import java.util.List;

/**
 * Tells whether a refusal is what it says. A gateway may answer 403 or 503 to just the requests
 * that hold some payment, and believing it would stop all delivery.
 *
 * <p>A repeated refusal is <b>odd</b> if the bank has answered another request since the one
 * before. An outage answers nothing. A rate limit soon takes some batch that it has refused, and
 * that clears every count.
 */
final class Refusals {
  private static final int MOST_ODD = 4;

  /** For so long after a step was singled out alone, one odd refusal is enough. */
  private static final int WARY_MS = 60_000;

  /** A step's odd refusals, and the counts of requests at its last refusal. */
  record History(int odd, long answered, long takenAfterAll) {}

  private long answered;
  private long takenAfterAll;
  private long waryUntilMs = Long.MIN_VALUE;

  void onAnswered(Batch batch) {
    answered++;
    if (!batch.isProbe() && !areSingledOut(batch.steps()) && wereRefused(batch.steps())) {
      takenAfterAll++;
      waryUntilMs = Long.MIN_VALUE;
    }
  }

  private static boolean wereRefused(List<JobQueue> steps) {
    return steps.stream().anyMatch(it -> it.refused != null);
  }

  /** Whether the bank seems to refuse just the requests that have one of these steps. */
  static boolean areSingledOut(List<JobQueue> steps) {
    return steps.stream().anyMatch(it -> it.refused != null && it.refused.odd() >= MOST_ODD);
  }

  /** Once a batch is singled out, so is each of its parts, until the bank answers for it. */
  void onRefused(List<JobQueue> steps, long nowMs) {
    if (!areSingledOut(steps)) {
      steps.forEach(it -> it.refused = new History(countOdd(it, nowMs), answered, takenAfterAll));
    }
    if (areSingledOut(steps)) {
      steps.forEach(it -> it.refused = new History(MOST_ODD, answered, takenAfterAll));
      waryUntilMs = steps.size() == 1 ? nowMs + WARY_MS : waryUntilMs;
    }
  }

  private int countOdd(JobQueue queue, long nowMs) {
    History before = queue.refused;
    if (before == null || before.takenAfterAll() != takenAfterAll) {
      return 0;
    } else if (before.answered() == answered) {
      return before.odd();
    }
    return nowMs < waryUntilMs ? MOST_ODD : before.odd() + 1;
  }
}

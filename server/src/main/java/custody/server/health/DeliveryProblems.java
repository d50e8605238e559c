package custody.server.health;

import static custody.server.health.Problem.Kind.ANSWERS_KEPT;
import static custody.server.health.Problem.Kind.DELIVERY_BEHIND;
import static custody.server.health.Problem.Kind.DELIVERY_DELAYED;
import static custody.server.health.Problem.Kind.STEPS_IN_DOUBT;

import custody.api.DeliveryInfo;
import custody.api.SinkInfo;
import java.util.List;

/** What keeps a shard's payments from the bank, or the bank's answers from its jobs. */
public final class DeliveryProblems {
  /** Longer than a request to the bank may take, with its retries. */
  private static final long LAG_MS = 30_000;

  /** Several times as long as another copy needs to take over. */
  private static final long SILENCE_MS = 10_000;

  private DeliveryProblems() {}

  public static boolean isUnattended(DeliveryInfo delivery) {
    return delivery.getSilentMs() > SILENCE_MS;
  }

  static void check(SinkInfo sink, List<Problem> problems) {
    if (!sink.getHalted().isEmpty() || !sink.getAwaiting().isEmpty()) {
      return;
    }
    if (sink.getOpenInDoubt() > 0) {
      problems.add(
          STEPS_IN_DOUBT.saying(
              "steps in doubt that are still open: %d. List them with `custody ledger in-doubt`, and release or settle each",
              sink.getOpenInDoubt()));
    } else if (sink.getReleasedInDoubt() > 0) {
      problems.add(
          STEPS_IN_DOUBT.saying(
              "released steps in doubt that the bank has yet to answer: %d. See `custody ledger in-doubt`, and the log of `custody deliver`",
              sink.getReleasedInDoubt()));
    }
    DeliveryInfo delivery = sink.getDelivery();
    if (isUnattended(delivery)) {
      problems.add(
          DELIVERY_BEHIND.saying(
              "no payment reaches the bank, since no `custody deliver` has called for %d s. Start it",
              delivery.getSilentMs() / 1000));
    } else if (delivery.getLagMs() > LAG_MS) {
      problems.add(
          DELIVERY_BEHIND.saying(
              "delivery to the bank is %d s behind%s",
              delivery.getLagMs() / 1000,
              delivery.getProblem().isEmpty() ? "" : ": " + delivery.getProblem()));
    }
    if (delivery.getDelayedJobs() > 0) {
      problems.add(
          DELIVERY_DELAYED.saying(
              "jobs whose payments the bank is holding up: %d. See `custody delivery delayed`",
              delivery.getDelayedJobs()));
    }
    if (sink.getKeptAnswers() > 0) {
      problems.add(
          ANSWERS_KEPT.saying(
              "answers of the bank that no job could take: %d. Deal with each of `custody delivery answers`, and dismiss it",
              sink.getKeptAnswers()));
    }
  }
}

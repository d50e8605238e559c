package custody.client.deliver;

import static custody.client.deliver.Lane.Kind.BLAMED;
import static custody.client.deliver.Lane.Kind.FIRST_TRY;
import static custody.client.deliver.Lane.Kind.SUSPECT;

import custody.client.deliver.Lane.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the queues' first steps, in batches and side by side.
 *
 * <p><b>A request with no answer costs only whoever is to blame.</b>
 *
 * <ul>
 *   <li>If the bank refuses this copy, or is busy, the batch goes back whole. {@link Turn} then
 *       gives way to another copy, or the {@link Pace} slows.
 *   <li>Otherwise any payment may be the cause, so the steps go down the {@link Lane}s in smaller
 *       and smaller batches, until the one to blame is alone. So does a batch that {@link Patience
 *       hangs}, or whose {@link Refusals} are odd.
 * </ul>
 */
final class Poster {
  private static final Logger LOG = LoggerFactory.getLogger(Poster.class);
  private static final int LOOK_FOR_LONGEST_MS = 100;

  /** One that has no result yet. Compared by identity. */
  private static final class Request {
    final Lane lane;
    final Batch batch;
    final long sentMs;
    Runnable close = () -> {};

    Request(Lane lane, Batch batch, long sentMs) {
      this.lane = lane;
      this.batch = batch;
      this.sentMs = sentMs;
    }

    int payments() {
      return batch.payments().size();
    }
  }

  private final Bank bank;
  private final Pace pace;
  private final Queues queues;
  private final Answers answers;
  private final LongSupplier clockMs;
  private final Runnable afterResult;
  private final Patience patience = new Patience();
  private final Refusals refusals = new Refusals();
  private final Lane firstTries = new Lane(FIRST_TRY, Lane.MOST_STEPS, new Backoff());
  private final Backoff retryBackoff = new Backoff();

  /** By suspicion. A step that has failed alone only once need not wait behind hopeless ones. */
  private final List<Lane> retries =
      List.of(
          new Lane(SUSPECT, Lane.MOST_STEPS, retryBackoff),
          new Lane(SUSPECT, 64, retryBackoff),
          new Lane(SUSPECT, 8, retryBackoff),
          new Lane(SUSPECT, 1, retryBackoff),
          new Lane(BLAMED, 1, retryBackoff),
          new Lane(BLAMED, 1, retryBackoff));

  /** In the order of their turns. One whose batch is refused keeps its turn. */
  private final List<Lane> lanes =
      new ArrayList<>(Stream.concat(retries.stream(), Stream.of(firstTries)).toList());

  /** Oldest first. */
  private final List<Request> open = new ArrayList<>();

  private long lookForLongestAtMs = Long.MIN_VALUE;
  private long unreachableSinceMs = Long.MAX_VALUE;
  private boolean isConnected;
  private String problem = "";

  Poster(Bank bank, Pace pace, Queues queues, LongSupplier clockMs, Runnable afterResult) {
    this.bank = bank;
    this.pace = pace;
    this.queues = queues;
    this.answers = new Answers(queues);
    this.clockMs = clockMs;
    this.afterResult = afterResult;
  }

  /** Why the last request failed, or empty. It holds nothing of a payment. */
  String problem() {
    return problem;
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** Whether some request has ended, and the bank does not count as unreachable. */
  boolean isConnected() {
    return isConnected;
  }

  /**
   * A failed request does not end this, since with TLS 1.3 a refused certificate often looks like a
   * broken connection.
   */
  long unreachableMs() {
    return unreachableSinceMs == Long.MAX_VALUE ? 0 : clockMs.getAsLong() - unreachableSinceMs;
  }

  void post() {
    long nowMs = clockMs.getAsLong();
    giveUpThoseThatHang(nowMs);
    for (JobQueue next; (next = queues.nextToPost()) != null; ) {
      boolean isFirstTry = next.failures == 0 && next.source != JobQueue.Source.RELEASED;
      (isFirstTry ? firstTries : retries.get(next.suspicion)).add(next);
    }
    for (int i = 0; i < lanes.size(); ) {
      if (mayPost(lanes.get(i), nowMs)) {
        lanes.add(lanes.remove(i));
        postFrom(lanes.getLast(), nowMs);
      } else {
        i++;
      }
    }
    if (queues.isFull() && !firstTries.backoff.isFailing() && nowMs >= lookForLongestAtMs) {
      lookForLongestAtMs = nowMs + LOOK_FOR_LONGEST_MS;
      queues.delayLongest();
    }
  }

  /** That is safe, since the bank pays each id once. */
  private void giveUpThoseThatHang(long nowMs) {
    for (Request request : List.copyOf(open)) {
      if (request.lane.kind != BLAMED
          && patience.hasRunOut(request.payments(), request.sentMs, nowMs)) {
        open.remove(request);
        request.close.run();
        setProblem("the bank left a request unanswered, while it answered later ones");
        onFailed(request, nowMs);
      }
    }
  }

  private boolean mayPost(Lane lane, long nowMs) {
    return !lane.isEmpty()
        && open.size() < Pace.MOST_OPEN
        && pace.allowsAny(nowMs)
        && lane.backoff.allows(nowMs)
        && open.stream().filter(it -> it.lane.kind == lane.kind).count()
            < Math.min(lane.kind.mostOpen, pace.mostOpen())
        && (pace.allowsSmall(open.size(), nowMs) || lane.hasFullBatch(pace.mostPayments()));
  }

  private void postFrom(Lane lane, long nowMs) {
    var request = new Request(lane, lane.take(pace.mostPayments()), nowMs);
    open.add(request);
    pace.onSent(nowMs);
    lane.backoff.onSent(nowMs);
    request.close =
        bank.post(
            request.batch.payments(),
            result -> {
              if (open.remove(request)) {
                onResult(request, result, clockMs.getAsLong());
                afterResult.run();
              }
            });
  }

  private void onResult(Request request, Bank.Result result, long nowMs) {
    switch (result) {
      case Bank.Answered(var byId) -> {
        setProblem("");
        unreachableSinceMs = Long.MAX_VALUE;
        onAnswered(request, byId, nowMs);
      }
      case Bank.Failed(String why) -> {
        setProblem(why);
        patience.onFailed(request.payments(), request.sentMs, nowMs);
        onFailed(request, nowMs);
      }
      case Bank.Unreachable(String why) -> {
        setProblem(why);
        unreachableSinceMs = Math.min(unreachableSinceMs, nowMs);
        onRefused(request, nowMs);
      }
      case Bank.Busy(String why, long waitMs) -> {
        setProblem(why);
        unreachableSinceMs = Long.MAX_VALUE;
        if (!Refusals.areSingledOut(request.batch.steps())) {
          pace.waitFor(waitMs, nowMs);
        }
        if (request.lane.kind == FIRST_TRY) {
          pace.slowDown(request.sentMs, nowMs);
        }
        onRefused(request, nowMs);
      }
      case Bank.TooLarge(String why) when request.payments() == 1 -> {
        setProblem(why);
        onFailed(request, nowMs);
      }
      case Bank.TooLarge _ -> {
        pace.onTooLarge(request.payments());
        request.lane.putBack(request.batch);
      }
    }
    isConnected = unreachableSinceMs == Long.MAX_VALUE;
  }

  private void onAnswered(Request request, Map<String, Bank.Answer> byId, long nowMs) {
    refusals.onAnswered(request.batch);
    pace.onAnswered(request.payments(), nowMs - request.sentMs);
    patience.onAnswered(request.payments(), request.sentMs, nowMs);
    // An older request that is still open may hang.
    if (open.stream().noneMatch(it -> it.lane == request.lane && it.sentMs < request.sentMs)) {
      request.lane.onAnswered();
    }
    boolean hasFinalAnswer = false;
    for (JobQueue queue : request.batch.steps()) {
      hasFinalAnswer |= answers.take(queue, byId, nowMs);
    }
    if (!hasFinalAnswer) {
      request.lane.backoff.onFailure(request.sentMs, nowMs);
    } else if (!request.batch.isProbe()) {
      // The batch that follows a probe waits as long as that did, or a rate limit would refuse it.
      firstTries.backoff.onSuccess();
      retryBackoff.onSuccess();
    }
  }

  private void onRefused(Request request, long nowMs) {
    refusals.onRefused(request.batch.steps(), nowMs);
    if (Refusals.areSingledOut(request.batch.steps())) {
      onFailed(request, nowMs);
    } else {
      request.lane.backoff.onFailure(request.sentMs, nowMs);
      request.lane.putBack(request.batch);
      lanes.remove(request.lane);
      lanes.addFirst(request.lane);
    }
  }

  private void onFailed(Request request, long nowMs) {
    request.lane.onFailed();
    request.lane.backoff.onFailure(request.sentMs, nowMs);
    int steps = request.batch.steps().size();
    for (JobQueue queue : request.batch.steps()) {
      queue.suspicion = suspicionAfter(queue.suspicion, steps);
      queues.onFailed(queue, problem, /* isToBlame= */ steps == 1, nowMs);
    }
  }

  /** The next lane whose batches are smaller than the one that failed. */
  private int suspicionAfter(int before, int steps) {
    if (steps > 1 && retries.get(before).leastSteps == 1) {
      return before;
    }
    int next = Math.min(before + 1, retries.size() - 1);
    while (retries.get(next).kind != BLAMED && retries.get(next).leastSteps >= steps) {
      next++;
    }
    return next;
  }

  private void setProblem(String why) {
    if (!why.isEmpty() && !Answers.shortened(why).equals(problem)) {
      LOG.warn("A request to the bank failed, and will be repeated: {}", why);
    }
    problem = Answers.shortened(why);
  }
}

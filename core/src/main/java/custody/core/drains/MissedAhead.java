package custody.core.drains;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.core.zone.ZoneJob;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The jobs whose states a drain could not send ahead, mostly because they were about to pay. */
final class MissedAhead {
  private static final int RETRY_MS = 1500;

  /** A job that is always about to pay is then stopped first. */
  private static final int MOST_MISSES = 3;

  private record Retry(ZoneJob job, long atMs) {}

  private final Queue<Retry> retries = new ArrayDeque<>();
  private final Multiset<ZoneJob> misses = HashMultiset.create();

  void add(ZoneJob job, long nowMs) {
    misses.add(job);
    retries.add(new Retry(job, nowMs + RETRY_MS));
  }

  boolean isEmpty() {
    return retries.isEmpty();
  }

  int size() {
    return retries.size();
  }

  private boolean has(ZoneJob job) {
    return !misses.isEmpty() && misses.contains(job);
  }

  boolean mayTryAgain(ZoneJob job) {
    return !has(job) || misses.count(job) < MOST_MISSES;
  }

  /** A drain that has nothing else to do waits for none of them, and stops those first too. */
  void takeDue(long nowMs, boolean isIdle, Consumer<ZoneJob> retry) {
    while (!retries.isEmpty() && (isIdle || retries.element().atMs() <= nowMs)) {
      Retry next = retries.remove();
      if (next.atMs() > nowMs) {
        misses.setCount(next.job(), MOST_MISSES);
      }
      retry.accept(next.job());
    }
  }

  void forget(ZoneJob job) {
    if (has(job)) {
      misses.setCount(job, 0);
    }
  }
}

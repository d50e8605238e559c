package custody.core.drains;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.core.zone.ZoneJob;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The jobs that a drain has put off because they were about to pay. Their workers said so. */
final class DueSoon {
  private static final int RETRY_MS = 300;

  /** A job that is always paying must leave too. */
  private static final int MOST_DECLINES = 3;

  private record Retry(ZoneJob job, long atMs) {}

  private final Queue<Retry> retries = new ArrayDeque<>();
  private final Multiset<ZoneJob> declines = HashMultiset.create();

  void add(ZoneJob job, long nowMs) {
    declines.add(job);
    retries.add(new Retry(job, nowMs + RETRY_MS));
  }

  boolean isEmpty() {
    return retries.isEmpty();
  }

  int size() {
    return retries.size();
  }

  boolean wasPutOff(ZoneJob job) {
    return !declines.isEmpty() && declines.contains(job);
  }

  boolean mayBePutOff(ZoneJob job) {
    return !wasPutOff(job) || declines.count(job) < MOST_DECLINES;
  }

  void takeDue(long nowMs, Consumer<ZoneJob> retry) {
    while (!retries.isEmpty() && retries.element().atMs() <= nowMs) {
      retry.accept(retries.remove().job());
    }
  }

  void forget(ZoneJob job) {
    if (wasPutOff(job)) {
      declines.setCount(job, 0);
    }
  }
}

package custody.core.drains;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.core.zone.Job;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The jobs that a drain has put off because they were about to pay. Their workers said so. */
final class DueSoon {
  private static final int RETRY_MS = 300;

  /** A job that is always paying must leave too. */
  private static final int MOST_DECLINES = 3;

  private record Retry(Job job, long atMs) {}

  private final Queue<Retry> retries = new ArrayDeque<>();
  private final Multiset<Job> declines = HashMultiset.create();

  void add(Job job, long nowMs) {
    declines.add(job);
    retries.add(new Retry(job, nowMs + RETRY_MS));
  }

  boolean isEmpty() {
    return retries.isEmpty();
  }

  int size() {
    return retries.size();
  }

  boolean wasPutOff(Job job) {
    return !declines.isEmpty() && declines.contains(job);
  }

  boolean mayBePutOff(Job job) {
    return !wasPutOff(job) || declines.count(job) < MOST_DECLINES;
  }

  void takeDue(long nowMs, Consumer<Job> retry) {
    while (!retries.isEmpty() && retries.element().atMs() <= nowMs) {
      retry.accept(retries.remove().job());
    }
  }

  void forget(Job job) {
    if (wasPutOff(job)) {
      declines.setCount(job, 0);
    }
  }
}

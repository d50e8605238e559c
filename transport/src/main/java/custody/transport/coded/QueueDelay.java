package custody.transport.coded;

import custody.api.RecentLeast;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures the queue on the way to the receiver: how much longer datagrams take than they have at
 * best. The two ends' clocks differ, but that difference cancels out.
 */
final class QueueDelay {
  /** Less than this is jitter. */
  private static final long LEAST_QUEUE_US = 6000;

  /**
   * A queue delays every datagram, whereas a process that stalls delays only some. So the quickest
   * counts, of the reports in this time, or of this many.
   */
  private static final long STANDING_US = 60_000;

  private static final int STANDING_REPORTS = 3;

  private static final long BEST_REMEMBERED_US = 10_000_000;

  /** Besides two round trips, a queue gets this long to shrink once the sender has slowed down. */
  private static final long PATIENCE_US = 1_200_000;

  private record Delay(long us, long at) {}

  private final Deque<Delay> recent = new ArrayDeque<>();
  private RecentLeast bestUs = new RecentLeast(BEST_REMEMBERED_US, 0);
  private long watchedQueueUs;
  private long watchedSince;

  /** A queue that overflows is a real one, however long it stands. */
  void onOverflow(long now) {
    watchedSince = now;
  }

  /**
   * Takes the delay of a report's newest datagram, and returns the queue, or 0 if there is none.
   */
  long onReport(long delayUs, long roundTripUs, long now) {
    recent.add(new Delay(delayUs, now));
    while (recent.size() > STANDING_REPORTS && now - recent.getFirst().at > STANDING_US) {
      recent.removeFirst();
    }
    long standingUs = Long.MAX_VALUE;
    for (Delay delay : recent) {
      standingUs = Math.min(standingUs, delay.us);
    }
    bestUs.add(delayUs, now);
    long queueUs = standingUs - bestUs.get();
    if (queueUs < LEAST_QUEUE_US) {
      watchedQueueUs = 0;
      return 0;
    }
    if (watchedQueueUs == 0 || queueUs < watchedQueueUs * 3 / 4) {
      watchedQueueUs = queueUs;
      watchedSince = now;
    }
    watchedQueueUs = Math.max(watchedQueueUs, queueUs);
    if (now - watchedSince > 2 * (roundTripUs + queueUs) + PATIENCE_US) {
      // It is not ours to drain. The route has grown longer, or a TCP flow keeps the queue full.
      bestUs = new RecentLeast(BEST_REMEMBERED_US, 0);
    }
    return queueUs;
  }
}

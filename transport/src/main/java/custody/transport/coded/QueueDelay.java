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
  static final long LEAST_QUEUE_US = 6000;

  /** A queue that was never drained to this would come to pass for part of the route. */
  static final long EMPTY_US = LEAST_QUEUE_US / 3;

  /**
   * A queue delays every datagram, whereas a process that stalls delays only some. So the quickest
   * counts, of the reports in this time, or of this many.
   */
  static final long STANDING_US = 60_000;

  static final int STANDING_REPORTS = 3;

  private static final long BEST_REMEMBERED_US = 10_000_000;

  /** Besides two round trips, a queue gets this long to shrink once the sender has slowed down. */
  private static final long PATIENCE_US = 1_200_000;

  private record Delay(long us, long at) {}

  private final Deque<Delay> recent = new ArrayDeque<>();
  private RecentLeast bestUs = new RecentLeast(BEST_REMEMBERED_US, 0);
  private boolean isSettled;
  private long latestUs;
  private long queueUs;
  private long measuredSince = Long.MAX_VALUE;
  private long watchedQueueUs;
  private long watchedSince;

  /** The queue that the newest datagram has met. A stall or jitter looks the same. */
  long latestUs() {
    return latestUs;
  }

  /** The queue that all of the recent datagrams have met, or 0 if there is none. */
  long standingUs() {
    return queueUs;
  }

  /** Until then, it may have begun behind a queue, and take that for part of the route. */
  boolean isSettled() {
    return isSettled;
  }

  /** Routes that began together could all be wrong, so they first get time to find the queue. */
  void onUplinkClear(long now) {
    isSettled = now - measuredSince > PATIENCE_US;
  }

  /** A queue that overflows is a real one, however long it stands. */
  void onOverflow(long now) {
    watchedSince = now;
  }

  /** Takes the delay of a report's newest datagram. */
  void onReport(long delayUs, long roundTripUs, long now) {
    measuredSince = Math.min(measuredSince, now);
    recent.add(new Delay(delayUs, now));
    while (recent.size() > STANDING_REPORTS && now - recent.getFirst().at > STANDING_US) {
      recent.removeFirst();
    }
    long standingUs = Long.MAX_VALUE;
    for (Delay delay : recent) {
      standingUs = Math.min(standingUs, delay.us);
    }
    bestUs.add(delayUs, now);
    latestUs = Math.clamp(delayUs - bestUs.get(), 0, BEST_REMEMBERED_US);
    queueUs = standingUs - bestUs.get();
    if (queueUs < LEAST_QUEUE_US) {
      watchedQueueUs = 0;
      queueUs = 0;
      return;
    }
    if (watchedQueueUs == 0 || queueUs < watchedQueueUs * 3 / 4) {
      watchedQueueUs = queueUs;
      watchedSince = now;
    }
    watchedQueueUs = Math.max(watchedQueueUs, queueUs);
    if (now - watchedSince > 2 * (roundTripUs + queueUs) + PATIENCE_US) {
      // It is not ours to drain. The route has grown longer, or a TCP flow keeps the queue full.
      bestUs = new RecentLeast(BEST_REMEMBERED_US, 0);
      measuredSince = now;
      isSettled = false;
    }
  }
}

package custody.transport.coded;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the uplink's queue from a route's own. The uplink's delays every datagram that is sent at
 * one time. So it is at most the least that any route met then, and a route that met much more has
 * a queue of its own.
 */
final class SharedQueue {
  private static final long SLOT_US = QueueDelay.STANDING_US / QueueDelay.STANDING_REPORTS;

  /** What the datagrams that were sent in one slot of time have met. */
  private static final class Slot {
    long leastUs = Long.MAX_VALUE;
    @Nullable Path best;

    /** A route that has not {@linkplain QueueDelay#isSettled settled} may see too little. */
    long unsettledUs = -1;

    long worstUs;
    @Nullable Path worst;
  }

  private final TreeMap<Long, Slot> slots = new TreeMap<>();

  /** Takes a route's report, whose newest datagram was sent at that time. */
  void add(Path route, long sentAt, QueueDelay delay, long now) {
    long latestUs = delay.latestUs();
    long standingUs = delay.standingUs();
    if (speaksForUplink(route, latestUs, now)) {
      Slot slot = slotAt(sentAt);
      if (delay.isSettled()) {
        slot.best = latestUs < slot.leastUs ? route : slot.best;
        slot.leastUs = Math.min(slot.leastUs, latestUs);
      } else {
        slot.unsettledUs = Math.max(slot.unsettledUs, latestUs);
      }
      compare(slot, now);
    }
    if (standingUs > 0) {
      Slot slot = slotAt(sentAt - QueueDelay.STANDING_US / 2);
      if (standingUs > slot.worstUs) {
        slot.worstUs = standingUs;
        slot.worst = route;
      }
      compare(slot, now);
    }
    if (!delay.isSettled() && latestUs(sentAt) < QueueDelay.EMPTY_US) {
      delay.onUplinkClear(now);
    }
    while (!slots.isEmpty() && slots.firstKey() * SLOT_US < now - CongestionControl.REMEMBERED_US) {
      slots.pollFirstEntry();
    }
  }

  static boolean speaksForUplink(Path route, long latestUs, long now) {
    return latestUs < QueueDelay.LEAST_QUEUE_US || !route.isNarrow(now);
  }

  private Slot slotAt(long sentAt) {
    return slots.computeIfAbsent(Math.floorDiv(sentAt, SLOT_US), _ -> new Slot());
  }

  private static void compare(Slot slot, long now) {
    if (slot.worst != null
        && slot.best != null
        && slot.best != slot.worst
        && slot.leastUs < (slot.worstUs - QueueDelay.LEAST_QUEUE_US) / 2) {
      slot.worst.onOwnQueue(now);
      slot.best.onPassedQueue(now);
      slot.worst = null;
      slot.worstUs = 0;
    }
  }

  /** The queue that had stood at the uplink until then, as far as reports have shown. */
  long standingUs(long at) {
    return leastUs(at, QueueDelay.STANDING_REPORTS + 1);
  }

  /** The same over a time so short that jitter can pass for a queue. */
  long latestUs(long at) {
    return leastUs(at, 2);
  }

  private long leastUs(long at, int slotCount) {
    long leastUs = Long.MAX_VALUE;
    int counted = 0;
    for (Slot slot : slots.headMap(Math.floorDiv(at, SLOT_US), true).descendingMap().values()) {
      long queueUs = slot.leastUs == Long.MAX_VALUE ? slot.unsettledUs : slot.leastUs;
      if (queueUs >= 0) {
        leastUs = Math.min(leastUs, queueUs);
        if (++counted == slotCount) {
          break;
        }
      }
    }
    return counted == 0 ? 0 : leastUs;
  }
}

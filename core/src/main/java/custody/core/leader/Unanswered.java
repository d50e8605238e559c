package custody.core.leader;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * What has been sent down one stream and not answered, oldest first. Lateness never makes an item
 * lost: a busy peer would get copies that made it busier. It is lost when a fence that was sent
 * after it, and is answered only after it, comes back.
 *
 * @param <T> an item, compared by identity
 */
final class Unanswered<T> {
  /** An answer is late this long after the round trip. */
  private static final int GRACE_MS = 100;

  private static final int FENCE_EVERY_MS = 200;

  private record Sent(long timeMs, int weight) {}

  private final SequencedMap<T, Sent> items = new LinkedHashMap<>();
  private long weight;
  private long fencedMs = Long.MIN_VALUE / 2;

  void add(T item, int itemWeight, long nowMs) {
    remove(item);
    items.put(item, new Sent(nowMs, itemWeight));
    weight += itemWeight;
  }

  void remove(T item) {
    Sent sent = items.remove(item);
    if (sent != null) {
      weight -= sent.weight();
    }
  }

  long weight() {
    return weight;
  }

  boolean contains(T item) {
    return items.containsKey(item);
  }

  /**
   * Has a fence sent if an answer is late, unless one has just been. A fence that is itself kept
   * here must weigh nothing, or on a slow stream each would call for the next.
   */
  void fenceIfLate(long nowMs, int roundTripMs, Runnable sendFence) {
    if (weight > 0
        && hasOlderThan(nowMs - roundTripMs - GRACE_MS)
        && nowMs - fencedMs >= FENCE_EVERY_MS) {
      fencedMs = nowMs;
      sendFence.run();
    }
  }

  private boolean hasOlderThan(long timeMs) {
    return !items.isEmpty() && items.firstEntry().getValue().timeMs() < timeMs;
  }

  /** For when the stream has been replaced. */
  void removeAll(Consumer<T> lost) {
    removeBefore(Long.MAX_VALUE, lost);
  }

  void removeBefore(long timeMs, Consumer<T> lost) {
    while (hasOlderThan(timeMs)) {
      T item = items.firstEntry().getKey();
      remove(item);
      lost.accept(item);
    }
  }
}

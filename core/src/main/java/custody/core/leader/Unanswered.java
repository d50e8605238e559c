package custody.core.leader;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What has been sent down one stream and not answered. An item counts as lost only once it is late
 * and something sent after it has been answered, so a slow or dark link is not flooded with copies.
 *
 * @param <T> an item, compared by identity
 */
final class Unanswered<T> {
  private static final int SLACK_MS = 150;
  private static final int MAX_LATENCY_MS = 1000;

  /** A ping is answered at once, but the big state just before it has yet to be stored. */
  private static final int WEIGHT_STORED_PER_MS = 4096;

  private record Sent(long timeMs, int weight) {}

  private final SequencedMap<T, Sent> items = new LinkedHashMap<>();
  private long weight;
  private long newestAnsweredMs = Long.MIN_VALUE;
  private double latencyMs;
  private long suspectBeforeMs = Long.MIN_VALUE;
  private long suspectedMs;

  void add(T item, int itemWeight, long nowMs) {
    remove(item);
    items.put(item, new Sent(nowMs, itemWeight));
    weight += itemWeight;
  }

  void onAnswer(T item, long nowMs) {
    Sent sent = remove(item);
    if (sent != null) {
      onEcho(sent.timeMs(), nowMs);
    }
  }

  /** Something that was sent at that time has been answered. */
  void onEcho(long sentMs, long nowMs) {
    newestAnsweredMs = Math.max(newestAnsweredMs, sentMs);
    double sample = (double) Math.min(nowMs - sentMs, MAX_LATENCY_MS);
    latencyMs = Math.max(sample, latencyMs + (sample - latencyMs) / 16);
  }

  long weight() {
    return weight;
  }

  boolean contains(T item) {
    return items.containsKey(item);
  }

  boolean hasOlderThan(long timeMs) {
    return !items.isEmpty() && items.firstEntry().getValue().timeMs() < timeMs;
  }

  void removeLost(long nowMs, Consumer<T> lost) {
    long lateMs = Math.min(newestAnsweredMs, nowMs - SLACK_MS - Math.round(1.5 * latencyMs));
    while (hasOlderThan(lateMs)) {
      if (!hasOlderThan(suspectBeforeMs)) {
        suspectBeforeMs = lateMs;
        suspectedMs = nowMs;
      }
      if (nowMs - suspectedMs < items.firstEntry().getValue().weight() / WEIGHT_STORED_PER_MS) {
        return;
      }
      removeFirst(lost);
    }
  }

  /** For when the stream has been replaced. */
  void removeAll(Consumer<T> lost) {
    removeBefore(Long.MAX_VALUE, lost);
  }

  void removeBefore(long timeMs, Consumer<T> lost) {
    while (hasOlderThan(timeMs)) {
      removeFirst(lost);
    }
  }

  private void removeFirst(Consumer<T> lost) {
    T item = items.firstEntry().getKey();
    remove(item);
    lost.accept(item);
  }

  private @Nullable Sent remove(T item) {
    Sent sent = items.remove(item);
    if (sent != null) {
      weight -= sent.weight();
    }
    return sent;
  }
}

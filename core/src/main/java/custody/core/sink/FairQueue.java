package custody.core.sink;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A queue for each owner, served by self-clocked fair queueing. Busy owners get equal shares of the
 * bytes, and an idle owner's small item goes next. Each owner's items keep their order.
 *
 * @param <K> an owner
 * @param <T> an item
 */
final class FairQueue<K, T> {
  /** {@code turn} is how many bytes each busy owner will have been served when it leaves. */
  private record Queued<K, T>(K owner, T item, long turn, long number) {}

  private final Map<K, Deque<Queued<K, T>>> byOwner = new HashMap<>();
  private final Queue<Queued<K, T>> byTurn =
      new PriorityQueue<>(
          Comparator.<Queued<K, T>>comparingLong(Queued::turn).thenComparingLong(Queued::number));
  private long turn;
  private long added;

  void add(K owner, T item, int bytes) {
    Deque<Queued<K, T>> own = byOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>());
    long after = own.isEmpty() ? turn : own.getLast().turn();
    own.add(new Queued<>(owner, item, after + bytes, added++));
    byTurn.add(own.getLast());
  }

  boolean isEmpty() {
    return byTurn.isEmpty();
  }

  @Nullable T oldestOf(K owner) {
    Deque<Queued<K, T>> own = byOwner.get(owner);
    return own == null ? null : own.getFirst().item();
  }

  T next() {
    return byTurn.element().item();
  }

  T remove() {
    Queued<K, T> next = byTurn.remove();
    turn = next.turn();
    Deque<Queued<K, T>> own = requireNonNull(byOwner.get(next.owner()));
    own.removeFirst();
    if (own.isEmpty()) {
      byOwner.remove(next.owner());
    }
    return next.item();
  }
}

package custody.core.peers;

import custody.api.Shipping;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * S2: holds actions back until a shard's answers to probes show that its off-site log has caught
 * up. A call that waited at the shard would hold up the zone's moves.
 */
final class ShippingWatch {
  /** The actions that were added between two probes. */
  private static final class Group {
    final long afterProbe;
    final List<Runnable> actions = new ArrayList<>();
    @Nullable Shipping awaited;

    Group(long afterProbe) {
      this.afterProbe = afterProbe;
    }

    boolean isShipped(Shipping now) {
      return awaited != null
          && awaited.getRecovery() == now.getRecovery()
          && awaited.getDecided() <= now.getShipped();
    }
  }

  private record Entry(int recovery, long position, Runnable onShipped, Runnable onLost) {}

  private final Deque<Group> groups = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();

  void add(int recovery, long position, Runnable onShipped, Runnable onLost) {
    entries.add(new Entry(recovery, position, onShipped, onLost));
  }

  void add(long lastProbe, Runnable action) {
    if (groups.isEmpty() || groups.getLast().afterProbe != lastProbe) {
      groups.add(new Group(lastProbe));
    }
    groups.getLast().actions.add(action);
  }

  boolean isWaiting() {
    return !groups.isEmpty() || !entries.isEmpty();
  }

  void onAnswer(long probe, Shipping now) {
    for (Group group : groups) {
      if (probe > group.afterProbe
          && (group.awaited == null || group.awaited.getRecovery() < now.getRecovery())) {
        group.awaited = now;
      }
    }
    while (!groups.isEmpty() && groups.getFirst().isShipped(now)) {
      groups.removeFirst().actions.forEach(Runnable::run);
    }
    while (!entries.isEmpty()) {
      Entry first = entries.getFirst();
      if (first.recovery() < now.getRecovery()) {
        entries.removeFirst().onLost().run();
      } else if (first.recovery() == now.getRecovery() && first.position() <= now.getShipped()) {
        entries.removeFirst().onShipped().run();
      } else {
        return;
      }
    }
  }
}

package custody.core.peers;

import custody.api.Shipping;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * S2: holds actions back until a shard's answers to probes show that its off-site log has caught
 * up. A call that waited at the shard would hold up the zone's moves.
 */
final class ShippingWatch {
  /** The waits that were added between two probes. */
  private static final class Group {
    final long afterProbe;
    final List<Wait> waits = new ArrayList<>();

    Group(long afterProbe) {
      this.afterProbe = afterProbe;
    }
  }

  /** Exactly one of its actions runs. It is lost if a later recovery comes first. */
  record Wait(int recovery, Runnable onShipped, Runnable onLost) {}

  private record Entry(long position, Wait waiting) {}

  private final Deque<Group> groups = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** Waits for the entry at this position. */
  void addEntry(long position, Wait wait) {
    entries.add(new Entry(position, wait));
  }

  /** Waits for all that the shard has decided when it answers a later probe than this one. */
  void addAfterProbe(long lastProbe, Wait wait) {
    if (groups.isEmpty() || groups.getLast().afterProbe != lastProbe) {
      groups.add(new Group(lastProbe));
    }
    groups.getLast().waits.add(wait);
  }

  boolean isWaiting() {
    return !groups.isEmpty() || !entries.isEmpty();
  }

  void onAnswer(long probe, Shipping now) {
    while (!groups.isEmpty() && probe > groups.getFirst().afterProbe) {
      for (Wait wait : groups.removeFirst().waits) {
        // An answer from before the wait's recovery has positions of another history.
        if (wait.recovery() > now.getRecovery()) {
          addAfterProbe(probe, wait);
        } else {
          addEntry(now.getDecided(), wait);
        }
      }
    }
    while (!entries.isEmpty()) {
      Entry first = entries.getFirst();
      if (first.waiting().recovery() < now.getRecovery()) {
        entries.removeFirst().waiting().onLost().run();
      } else if (first.waiting().recovery() == now.getRecovery()
          && first.position() <= now.getShipped()) {
        entries.removeFirst().waiting().onShipped().run();
      } else {
        return;
      }
    }
  }
}

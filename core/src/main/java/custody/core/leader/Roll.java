package custody.core.leader;

import custody.api.Inventory;
import custody.api.WorkerInfo;
import custody.api.WorkerOrders;
import custody.core.Inputs;
import custody.core.Setting;
import custody.core.log.Command;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Which workers are attached and alive. It keeps the log's list of them up to date. */
final class Roll {
  private static final int MAX_WORKERS = 1000;
  private static final int MAX_KINDS = 1000;

  /** A worker needs a moment to find a new leader. */
  private static final int GRACE_MS = 2000;

  /** Time that this leader spent paused is not held against a worker. */
  private static final int MAX_SILENCE_PER_TICK_MS = 100;

  private final Term term;
  private final Runnable onChanged;
  private final Map<String, Hand> hands = new TreeMap<>();
  private long tickedMs;

  Roll(Term term, Runnable onChanged) {
    this.term = term;
    this.onChanged = onChanged;
    this.tickedMs = term.nowMs();
    for (WorkerInfo worker : term.state().workers().all()) {
      hands.computeIfAbsent(worker.getId(), Hand::new).silentMs = -GRACE_MS;
    }
  }

  Collection<Hand> hands() {
    return hands.values();
  }

  @Nullable Hand get(String id) {
    return hands.get(id);
  }

  @Nullable Hand on(Consumer<WorkerOrders> stream) {
    return hands.values().stream().filter(hand -> hand.isOn(stream)).findFirst().orElse(null);
  }

  /** The worker that sent this inventory, or null if it is past a limit. */
  @Nullable Hand onInventory(Inventory inventory) {
    String id = inventory.getWorker();
    if (!Inputs.isName(id)
        || inventory.getKindsCount() > MAX_KINDS
        || !inventory.getKindsList().stream().allMatch(Inputs::isName)
        || (hands.size() >= MAX_WORKERS && !hands.containsKey(id))) {
      return null;
    }
    Hand hand = hands.computeIfAbsent(id, Hand::new);
    hand.silentMs = 0;
    hand.knowsDueTimes = inventory.getProtocol() > 0;
    if (!term.state().workers().isLive(id)) {
      change(
          hand,
          Command.newBuilder()
              .setJoinWorker(
                  WorkerInfo.newBuilder().setId(id).addAllKinds(inventory.getKindsList())));
    }
    return hand;
  }

  void tick() {
    long elapsedMs = Math.clamp(term.nowMs() - tickedMs, 0, MAX_SILENCE_PER_TICK_MS);
    tickedMs = term.nowMs();
    hands
        .values()
        .removeIf(hand -> {
          hand.silentMs += elapsedMs;
          if (hand.silentMs <= term.setting(Setting.WORKER_TIMEOUT_MS) || hand.changingRoll) {
            return false;
          }
          if (term.state().workers().isLive(hand.id)) {
            change(hand, Command.newBuilder().setDropWorker(hand.id));
            return false;
          }
          return !hand.isAttached();
        });
  }

  private void change(Hand hand, Command.Builder command) {
    if (!hand.changingRoll) {
      hand.changingRoll = true;
      term.proposals()
          .submit(
              command,
              _ -> {
                hand.changingRoll = false;
                onChanged.run();
              });
    }
  }
}

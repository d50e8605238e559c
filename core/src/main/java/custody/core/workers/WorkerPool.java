package custody.core.workers;

import custody.api.Head;
import custody.api.Inventory;
import custody.api.WorkerInfo;
import custody.api.WorkerOrders;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.zone.Applied;
import custody.core.zone.ZoneState;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Which workers are attached and alive. It keeps the log's list of them up to date. */
public final class WorkerPool {
  private static final int MAX_WORKERS = 1000;
  private static final int MAX_KINDS = 1000;

  /** A worker needs a moment to find a new leader. */
  private static final int GRACE_MS = 2000;

  /** Time that this leader spent paused is not held against a worker. */
  private static final int MAX_SILENCE_PER_TICK_MS = 100;

  final ZoneState state;
  final Host host;
  final Proposals<Applied> proposals;

  private final int timeoutMs;
  private final Map<String, WorkerLink> links = new TreeMap<>();
  private long tickedMs;
  private boolean changed;

  public WorkerPool(ZoneState state, Host host, Proposals<Applied> proposals, int timeoutMs) {
    this.state = state;
    this.host = host;
    this.proposals = proposals;
    this.timeoutMs = timeoutMs;
    this.tickedMs = host.monotonicMs();
    for (WorkerInfo worker : state.workers().all()) {
      links.computeIfAbsent(worker.getId(), WorkerLink::new).silentMs = -GRACE_MS;
    }
  }

  /** The worker for an epoch of the job that is about to open, or "" if none can have it. */
  public String choose(Head job, int stateBytes) {
    return state.workers().choose(job);
  }

  Collection<WorkerLink> all() {
    return links.values();
  }

  @Nullable WorkerLink get(String id) {
    return links.get(id);
  }

  @Nullable WorkerLink on(Consumer<WorkerOrders> stream) {
    for (WorkerLink worker : links.values()) {
      if (worker.isOn(stream)) {
        return worker;
      }
    }
    return null;
  }

  /** The worker that sent this inventory, or null if it is past a limit. */
  @Nullable WorkerLink onInventory(Inventory inventory) {
    String id = inventory.getWorker();
    if (!Inputs.isName(id)
        || inventory.getKindsCount() > MAX_KINDS
        || !inventory.getKindsList().stream().allMatch(Inputs::isName)
        || (links.size() >= MAX_WORKERS && !links.containsKey(id))) {
      return null;
    }
    WorkerLink worker = links.computeIfAbsent(id, WorkerLink::new);
    worker.silentMs = 0;
    worker.knowsDueTimes = inventory.getProtocol() > 0;
    if (!state.workers().isLive(id)) {
      change(
          worker,
          Command.newBuilder()
              .setJoinWorker(
                  WorkerInfo.newBuilder().setId(id).addAllKinds(inventory.getKindsList())));
    }
    return worker;
  }

  /** Whether a worker has joined or been dropped since this was last asked. */
  boolean takeChanged() {
    boolean was = changed;
    changed = false;
    return was;
  }

  void tick() {
    long elapsedMs = Math.clamp(host.monotonicMs() - tickedMs, 0, MAX_SILENCE_PER_TICK_MS);
    tickedMs = host.monotonicMs();
    links
        .values()
        .removeIf(worker -> {
          worker.silentMs += elapsedMs;
          if (worker.silentMs <= timeoutMs || worker.changing) {
            return false;
          }
          if (state.workers().isLive(worker.id)) {
            change(worker, Command.newBuilder().setDropWorker(worker.id));
            return false;
          }
          return !worker.isAttached();
        });
  }

  private void change(WorkerLink worker, Command.Builder command) {
    if (!worker.changing) {
      worker.changing = true;
      proposals.submit(
          command,
          _ -> {
            worker.changing = false;
            changed = true;
          });
    }
  }
}

package custody.core.workers;

import custody.api.Footprint;
import custody.api.Head;
import custody.api.Inventory;
import custody.api.Room;
import custody.api.WorkerInfo;
import custody.api.WorkerOrders;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.zone.Applied;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Which workers are alive, and which has room for a job. It keeps the log's list up to date. */
public final class WorkerPool {
  private static final int MAX_WORKERS = 1000;
  private static final int MAX_KINDS = 1000;
  private static final int MAX_LISTED_KINDS = 256;

  /** A worker needs a moment to find a new leader. */
  private static final int GRACE_MS = 2000;

  /** Time that this leader spent paused is not held against a worker. */
  private static final int MAX_SILENCE_PER_TICK_MS = 100;

  /** A worker that came back after it was dropped gets up to eight times as long to be heard. */
  private static final int MOST_DOUBLINGS = 3;

  /** So that the jobs which its successor gets are not taken for those of a dead worker. */
  private static final int REMEMBER_LEFT_MS = 60_000;

  private static final int PROMISE_MS = 1000;

  /** The rest is for states that grow, and for jobs that several zones send at once. */
  private static final int OFFERED_PERCENT = 90;

  final ZoneState state;
  final Host host;
  final Proposals<Applied> proposals;

  private final int timeoutMs;
  private final Map<String, WorkerLink> links = new TreeMap<>();
  private final List<WorkerLink> changed = new ArrayList<>();
  private long changes;
  private long tickedMs;
  private long promisesExpireMs = Long.MIN_VALUE;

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

  /**
   * The worker for an epoch of the job that is about to open, or "" if none can have it. The job
   * takes its room from now on.
   */
  public String choose(Head job, int stateBytes) {
    long bytes = Footprint.of(stateBytes);
    WorkerLink best = best(job.getKind(), bytes, null);
    if (best == null) {
      return "";
    }
    best.load.promise(bytes);
    return best.id;
  }

  /** Whether workers have the job's kind and none has room for it, so that it must not arrive. */
  public boolean isFull(Head job, int stateBytes) {
    return best(job.getKind(), Footprint.of(stateBytes), null) == null && has(job.getKind());
  }

  public static String fullMessage(String zone) {
    return zone + "'s workers have no room";
  }

  /** What other zones are told: the room that is offered, for each set of kinds. */
  public List<Room> rooms() {
    boolean listed =
        state.workers().all().stream()
                .map(WorkerInfo::getKindsList)
                .distinct()
                .mapToInt(List::size)
                .sum()
            <= MAX_LISTED_KINDS;
    var byKinds = new LinkedHashMap<List<String>, Long>();
    for (WorkerInfo logged : state.workers().all()) {
      WorkerLink worker = links.get(logged.getId());
      if (worker != null && !worker.leaving && logged.getKindsCount() > 0) {
        long freeBytes =
            state.routing().isFull() ? 0 : Math.max(0, worker.load.freeBytes(OFFERED_PERCENT));
        byKinds.merge(listed ? logged.getKindsList() : List.of(), freeBytes, Long::sum);
      }
    }
    var rooms = new ArrayList<Room>();
    byKinds.forEach((kinds, freeBytes) ->
        rooms.add(Room.newBuilder().addAllKinds(kinds).setFreeBytes(freeBytes).build()));
    return rooms;
  }

  /** How often a worker has joined or been dropped in this term. */
  public long changes() {
    return changes;
  }

  /** Whether a worker that is staying has this kind. */
  public boolean has(String kind) {
    for (String id : state.workers().having(kind)) {
      WorkerLink worker = links.get(id);
      if (worker != null && !worker.leaving) {
        return true;
      }
    }
    return false;
  }

  /** Of the workers that have the kind and room: one that can pay, and of those the least full. */
  @Nullable WorkerLink best(String kind, long bytes, @Nullable WorkerLink except) {
    WorkerLink best = null;
    for (String id : state.workers().having(kind)) {
      WorkerLink worker = links.get(id);
      if (worker != null
          && !worker.leaving
          && !worker.equals(except)
          && worker.load.freeBytes(100) >= bytes
          && (best == null || isBetter(worker, best, bytes))) {
        best = worker;
      }
    }
    return best;
  }

  private static boolean isBetter(WorkerLink one, WorkerLink other, long bytes) {
    return one.handicap() == other.handicap()
        ? one.load.shareWith(bytes) < other.load.shareWith(bytes)
        : one.handicap() < other.handicap();
  }

  Collection<WorkerLink> all() {
    return links.values();
  }

  @Nullable WorkerLink get(String id) {
    return links.get(id);
  }

  boolean isLive(WorkerLink worker) {
    return state.workers().isLive(worker.id);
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
    worker.hear(inventory);
    if (!isLive(worker) && !worker.leaving) {
      var info = WorkerInfo.newBuilder().setId(id).addAllKinds(inventory.getKindsList());
      change(worker, Command.newBuilder().setJoinWorker(info));
    }
    return worker;
  }

  void drop(WorkerLink worker) {
    change(worker, Command.newBuilder().setDropWorker(worker.id));
  }

  /** The workers that have joined or been dropped since this was last asked. */
  List<WorkerLink> takeChanged() {
    List<WorkerLink> taken = List.copyOf(changed);
    changed.clear();
    return taken;
  }

  void tick() {
    long nowMs = host.monotonicMs();
    long elapsedMs = Math.clamp(nowMs - tickedMs, 0, MAX_SILENCE_PER_TICK_MS);
    tickedMs = nowMs;
    if (nowMs >= promisesExpireMs) {
      promisesExpireMs = nowMs + PROMISE_MS;
      links.values().forEach(worker -> worker.load.expirePromises());
    }
    links.values().removeIf(worker -> hasGone(worker, elapsedMs));
  }

  private boolean hasGone(WorkerLink worker, long elapsedMs) {
    worker.silentMs += elapsedMs;
    int doublings = worker.isAttached() ? Math.min(worker.drops, MOST_DOUBLINGS) : 0;
    if (worker.silentMs <= (long) timeoutMs << doublings || worker.changing) {
      return false;
    }
    if (isLive(worker)) {
      worker.drops++;
      drop(worker);
      return false;
    }
    return !worker.isAttached() && (!worker.leaving || worker.silentMs > REMEMBER_LEFT_MS);
  }

  private void change(WorkerLink worker, Command.Builder command) {
    if (!worker.changing) {
      worker.changing = true;
      proposals.submit(
          command,
          _ -> {
            worker.changing = false;
            changed.add(worker);
            changes++;
          });
    }
  }
}

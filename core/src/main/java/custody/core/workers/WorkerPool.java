package custody.core.workers;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import custody.api.Code;
import custody.api.Inventory;
import custody.api.Limits;
import custody.api.RecordType;
import custody.api.Shards;
import custody.api.Versions;
import custody.api.WorkerInfo;
import custody.api.WorkerOrders;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Proposals;
import custody.core.log.Command;
import custody.core.rows.JobRow;
import custody.core.zone.Applied;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which workers are alive, and which has room for a job. It keeps the log's list up to date. */
public final class WorkerPool {
  /** So many jobs of a kind must fail, with no success, before a drain blames the workers. */
  public static final int FAILURES_TO_GIVE_UP = 8;

  private static final int MAX_WORKERS = 1000;
  private static final int MAX_KINDS = 1000;

  /** A worker needs a moment to find a new leader. */
  private static final int GRACE_MS = 2000;

  /** Time that this leader spent paused is not held against a worker. */
  private static final int MAX_SILENCE_PER_TICK_MS = 100;

  /** A worker that came back after it was dropped gets up to eight times as long to be heard. */
  private static final int MOST_DOUBLINGS = 3;

  /**
   * So that the jobs which its successor gets are not taken for those of a dead worker, nor their
   * kind for one that no zone runs.
   */
  private static final int REMEMBER_LEFT_MS = 60_000;

  private static final int PROMISE_MS = 1000;

  /** Two deaths within this time, of workers that were not yet steady, are a crash loop. */
  private static final int CRASH_LOOP_MS = 60_000;

  /** A sealed job runs nowhere, and placing a million jobs takes longer than promise 4 allows. */
  private static final int LONGEST_DOUBT_FOR_SEALS_MS = 10_000;

  /** A shorter break in the doubt may fall between two tries of a sender. */
  private static final int LEAST_CERTAINTY_MS = 1000;

  final ZoneState state;
  final Host host;
  final Proposals<Applied> proposals;
  final Unplaced unplaced = new Unplaced();

  /** These may come back, so no new job, or other zone's, gets their room. */
  final Unplaced sealed = new Unplaced();

  String newestCanary = "";

  private final Footprints footprints;
  private final OverdueArrivals overdueArrivals;

  private final int timeoutMs;
  private final Map<String, WorkerLink> links = new TreeMap<>();
  private final List<WorkerLink> changed = new ArrayList<>();
  private Shards shards = Shards.ONE;
  private long changes;
  private int codeChanges;
  private boolean unsettled;

  /** Until the jobs have been placed, nothing says how much room they need. */
  private boolean isNeedUnknown = true;

  /** The workers that have been dropped since then. Their loads count the jobs that are left. */
  private final Set<WorkerLink> dropped = new HashSet<>();

  private boolean wasInDoubt;
  private long doubtBeganMs;
  private long lastInDoubtMs;

  /** When a worker was last dropped, which for all that a new leader knows is as it begins. */
  private long droppedMs;

  private long lastCrashMs = Long.MIN_VALUE;
  private long crashBeforeMs = Long.MIN_VALUE;
  private long tickedMs;
  private long promisesExpireMs = Long.MIN_VALUE;

  public WorkerPool(ZoneState state, Host host, Proposals<Applied> proposals, int timeoutMs) {
    this.state = state;
    this.host = host;
    this.proposals = proposals;
    this.timeoutMs = timeoutMs;
    this.footprints = new Footprints(state);
    this.overdueArrivals = new OverdueArrivals(host);
    this.tickedMs = host.monotonicMs();
    this.droppedMs = tickedMs;
    this.doubtBeganMs = tickedMs;
    this.lastInDoubtMs = tickedMs;
    for (WorkerInfo worker : state.workers().all()) {
      WorkerLink link = links.computeIfAbsent(worker.getId(), WorkerLink::new);
      link.silentMs = -GRACE_MS;
      var _ = link.setKinds(worker);
    }
  }

  /**
   * The worker for an epoch of the job that is about to open, or "" if none can have it. The job
   * takes its room from now on.
   */
  public String choose(String job, String kind, long bytes) {
    WorkerLink best = best(kind, shardBitOf(job), bytes, _ -> true);
    if (best == null) {
      return "";
    }
    best.load.promise(bytes);
    return best.id;
  }

  /** The same for a job that has never had a worker, which takes no sealed job's room. */
  public String chooseForNew(String job, String kind, long bytes) {
    return needsSealedRoom(kind, bytes) ? "" : choose(job, kind, bytes);
  }

  String choose(ZoneJob job, long bytes) {
    return isNew(job)
        ? chooseForNew(job.id(), job.kind(), bytes)
        : choose(job.id(), job.kind(), bytes);
  }

  private static boolean isNew(ZoneJob job) {
    return job.type() == RecordType.CREATE && job.worker().isEmpty();
  }

  private boolean needsSealedRoom(String kind, long bytes) {
    WorkerLink best = sealed.count() == 0 ? null : best(kind, 0, bytes, _ -> true);
    if (best == null) {
      return false;
    }
    long freeBytes =
        links.values().stream()
            .filter(it -> isLive(it) && !it.leaving && !Collections.disjoint(it.kinds, best.kinds))
            .mapToLong(it -> Math.max(0, it.load.freeBytes(100)))
            .sum();
    return freeBytes - sealed.bytesOf(best.kinds) < bytes;
  }

  /** Whether workers have the job's kind and none has room for it. */
  boolean isFull(ZoneJob job) {
    long bytes = footprints.toStart(job);
    return has(job.kind())
        && (best(job.kind(), 0, bytes, _ -> true) == null
            || (isNew(job) && needsSealedRoom(job.kind(), bytes)));
  }

  public static String fullMessage(String zone) {
    return zone + "'s workers have no room";
  }

  public static String unsoundMessage(String zone, String kind) {
    return ("each worker in %1$s that has room for the kind %2$s keeps dying, hangs or fails its"
            + " jobs; see `custody status %1$s`")
        .formatted(zone, kind);
  }

  public Footprints footprints() {
    return footprints;
  }

  public OverdueArrivals overdueArrivals() {
    return overdueArrivals;
  }

  public FreeCapacity freeCapacity() {
    return new FreeCapacity(this);
  }

  /** Whether workers have changed or reported, and the zone's own jobs have yet to be placed. */
  boolean isUnsettled() {
    return unsettled;
  }

  boolean isNeedUnknown() {
    return unsettled && isNeedUnknown;
  }

  /** The room for the jobs of dropped workers that have such a kind, until all are placed. */
  long orphanedBytes(List<String> kinds) {
    return dropped.stream()
        .filter(worker -> !Collections.disjoint(worker.kinds, kinds))
        .mapToLong(worker -> worker.load.usedBytes())
        .sum();
  }

  void onRanksChanged() {
    changes++;
  }

  void setShards(Shards ofTheSink) {
    shards = ofTheSink;
  }

  long shardBitOf(String job) {
    return 1L << shards.indexOf(job);
  }

  /** The zone's own jobs have their room, so arrivals that have waited may be judged again. */
  void onPlaced() {
    changes += unsettled ? 1 : 0;
    isNeedUnknown &= !unsettled;
    unsettled = false;
    dropped.clear();
  }

  /** Whether jobs that no move has stopped wait for a live worker to take their Starts. */
  public boolean hasBacklogOfStarts() {
    return links.values().stream().anyMatch(it -> isLive(it) && it.deferredOthers.count() > 0);
  }

  /** Whether every live worker has told this leader how big its jobs are. */
  public boolean hasHeardAll() {
    return links.values().stream().allMatch(worker -> worker.isHeard() || !isLive(worker));
  }

  public boolean knowsSizeOf(ZoneJob job) {
    WorkerLink worker = links.get(job.worker());
    return worker == null || worker.isHeard() || !isLive(worker);
  }

  /** Whether the job itself has failed. Its kind may be suspected only because of another job. */
  public boolean isFailing(ZoneJob job) {
    WorkerLink worker = links.get(job.worker());
    return worker != null && worker.failed.containsEntry(job.kind(), job.id());
  }

  /** Whether it is the last job that a drain sent to a worker which has yet to prove its kind. */
  public boolean isNewestCanary(ZoneJob job) {
    return job.id().equals(newestCanary);
  }

  /** Whether a worker here has the job's kind, or had it so lately that it may be restarting. */
  public boolean runs(ZoneJob job) {
    return !state.workers().having(job.kind()).isEmpty()
        || (!job.worker().isEmpty() && host.monotonicMs() - droppedMs < REMEMBER_LEFT_MS);
  }

  /** How often in this term other zones have had to be told of its workers. */
  public long changes() {
    return changes;
  }

  /** A bit for each shard of the sink that its workers have all said they do not reach. */
  public long unpayableShards() {
    return missedByAll(links.values().stream());
  }

  /** The same, of the workers that have this kind. With none, it is of them all. */
  public long unpayableShards(String kind) {
    return unpayableShards()
        | missedByAll(
            state.workers().having(kind).stream().flatMap(id -> Stream.ofNullable(links.get(id))));
  }

  /** The kinds that can pay on fewer shards than the zone as a whole. */
  public Map<String, Long> unpayableKinds() {
    long ofAll = unpayableShards();
    var kinds = new TreeMap<String, Long>();
    links.values().stream()
        .filter(worker -> worker.isReady() && worker.unreachableBits() != ofAll)
        .flatMap(worker -> worker.kinds.stream())
        .distinct()
        .limit(FreeCapacity.MAX_LISTED_KINDS)
        .forEach(kind -> kinds.put(kind, unpayableShards(kind) & ~ofAll));
    kinds.values().removeIf(bits -> bits == 0);
    return kinds;
  }

  private long missedByAll(Stream<WorkerLink> workers) {
    return workers
        .filter(worker -> worker.isReady() && isLive(worker))
        .mapToLong(WorkerLink::unreachableBits)
        .reduce((one, other) -> one & other)
        .orElse(0);
  }

  public boolean isEmpty() {
    return links.values().stream().allMatch(worker -> worker.leaving || !isLive(worker));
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

  /**
   * Of the workers that have the kind and room: by {@link WorkerLink#rank}, then the least full.
   */
  @Nullable WorkerLink best(
      String kind, long shardBit, long bytes, Predicate<WorkerLink> eligible) {
    WorkerLink best = null;
    for (String id : state.workers().having(kind)) {
      WorkerLink worker = links.get(id);
      if (worker != null
          && !worker.leaving
          && eligible.test(worker)
          && worker.load.freeBytes(100) >= bytes
          && (best == null || isBetter(worker, best, kind, shardBit, bytes))) {
        best = worker;
      }
    }
    return best;
  }

  private static boolean isBetter(
      WorkerLink one, WorkerLink other, String kind, long shardBit, long bytes) {
    int difference = one.rank(kind, shardBit) - other.rank(kind, shardBit);
    if (difference != 0) {
      return difference < 0;
    }
    return one.handicap() == other.handicap()
        ? one.load.shareWith(bytes) < other.load.shareWith(bytes)
        : one.handicap() < other.handicap();
  }

  /** The kinds that fail on this worker and not on some other. */
  List<String> avoidedKinds(WorkerLink worker) {
    return worker.kinds.stream()
        .filter(worker.record::isSuspected)
        .filter(kind -> best(kind, 0, 0, other -> !other.record.isSuspected(kind)) != null)
        .toList();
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
    if (!Limits.isName(id)
        || inventory.getKindsCount() > MAX_KINDS
        || inventory.getFailingKindsCount() > MAX_KINDS
        || inventory.getUnprovenKindsCount() > MAX_KINDS
        || inventory.getKindsToProveCount() > MAX_KINDS
        || inventory.getThreadlessKindsCount() > MAX_KINDS
        || inventory.getKindsWithHungQueriesCount() > MAX_KINDS
        || !inventory.getKindsWithHungQueriesList().stream().allMatch(Limits::isName)
        || inventory.getSinkAuthoritiesCount() > Shards.MOST
        || inventory.getCodeCount() > MAX_KINDS
        || !inventory.getCodeList().stream().allMatch(Versions::isValid)
        || inventory.getBuildsCount() > MAX_KINDS
        || !inventory.getBuildsList().stream().allMatch(Versions::isValid)
        || !inventory.getKindsList().stream().allMatch(Limits::isName)
        || (links.size() >= MAX_WORKERS && !links.containsKey(id))) {
      return null;
    }
    WorkerLink worker = links.computeIfAbsent(id, WorkerLink::new);
    worker.hear(inventory);
    worker.heardMs = host.monotonicMs();
    unsettled |= inventory.getComplete();
    isNeedUnknown |= inventory.getComplete() && isLive(worker);
    WorkerInfo logged = state.workers().get(id);
    List<Code> code = codeOf(inventory);
    boolean isLogged =
        isLive(worker) && logged.getCodeList().equals(code) && !bringsNewKind(inventory);
    if (!worker.leaving && !isLogged) {
      // A live worker is logged again only for its code, as when the zone is finalized.
      worker.metMs = isLive(worker) ? worker.metMs : worker.heardMs;
      judgeAge(worker);
      var info = WorkerInfo.newBuilder().setId(id).addAllKinds(inventory.getKindsList());
      change(worker, Command.newBuilder().setJoinWorker(info.addAllCode(code)));
    }
    return worker;
  }

  /** As much of it as the zone's format has. */
  private List<Code> codeOf(Inventory inventory) {
    if (!state.format().has(Feature.CODE_VERSIONS)) {
      return List.of();
    } else if (!state.format().has(Feature.PINNED_BUILDS)) {
      return Versions.formerly(inventory.getCodeList());
    }
    return inventory.getBuildsCount() > 0 ? inventory.getBuildsList() : inventory.getCodeList();
  }

  private boolean bringsNewKind(Inventory inventory) {
    return state.format().has(Feature.PINNED_BUILDS)
        && inventory.getKindsList().stream().anyMatch(state.workers().code()::isNew);
  }

  /**
   * An operator has changed the accepted code. Failed jobs may have lacked it, so they start again.
   */
  public void onCodeChanged() {
    codeChanges++;
    links.values().stream().filter(it -> !it.failed.isEmpty() && isLive(it)).forEach(changed::add);
    updateKinds();
  }

  /** How often that has happened in this term. */
  int codeChanges() {
    return codeChanges;
  }

  private void updateKinds() {
    for (WorkerLink worker : links.values()) {
      if (isLive(worker) && worker.setKinds(state.workers().get(worker.id))) {
        changed.add(worker);
      }
    }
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
    links.values().forEach(this::judgeAge);
    overdueArrivals.tick();
    if (wasInDoubt != freeCapacity().areInDoubt()) {
      wasInDoubt = !wasInDoubt;
      changes++;
    }
    if (wasInDoubt) {
      lastInDoubtMs = nowMs;
    } else if (nowMs - lastInDoubtMs >= LEAST_CERTAINTY_MS) {
      doubtBeganMs = nowMs;
    }
  }

  /** Whether its room has been in doubt for so long that no sealed job may wait any more. */
  boolean hasLongBeenInDoubt() {
    return tickedMs - doubtBeganMs >= LONGEST_DOUBT_FOR_SEALS_MS;
  }

  boolean hasCrashLoop() {
    return crashBeforeMs > host.monotonicMs() - CRASH_LOOP_MS;
  }

  private void judgeAge(WorkerLink worker) {
    boolean mayCrash = !worker.isSteady() && hasCrashLoop();
    changes += mayCrash == worker.mayCrash ? 0 : 1;
    worker.mayCrash = mayCrash;
  }

  private boolean hasGone(WorkerLink worker, long elapsedMs) {
    worker.onTimePassed(elapsedMs);
    int doublings = worker.isAttached() ? Math.min(worker.drops, MOST_DOUBLINGS) : 0;
    // A process that dies closes its stream. A live one that loses its stream dials again at once.
    boolean isOverdue =
        worker.silentMs > (long) timeoutMs << doublings || worker.detachedMs > timeoutMs / 2;
    if (!isOverdue || worker.changing) {
      return false;
    }
    if (isLive(worker)) {
      worker.drops++;
      if (!worker.isSteady()) {
        crashBeforeMs = lastCrashMs;
        lastCrashMs = host.monotonicMs();
      }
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
            updateKinds();
            changed.add(worker);
            unsettled = true;
            if (!isLive(worker)) {
              dropped.add(worker);
              isNeedUnknown |= !worker.isHeard();
            }
            droppedMs = isLive(worker) ? droppedMs : host.monotonicMs();
          });
    }
  }

  void checkInvariants(Placements placements) {
    ListMultimap<WorkerLink, Placement> byWorker =
        Multimaps.index(
            state.jobs().activeJobs().stream()
                .map(placements::get)
                .filter(Objects::nonNull)
                .iterator(),
            placement -> placement.worker);
    links.values().forEach(worker -> worker.checkInvariants(byWorker.get(worker)));
    verify(
        state.workers().all().stream().allMatch(logged -> links.containsKey(logged.getId())),
        "each live worker has a link, so that its silence is noticed");
    unplaced.checkInvariants();
    sealed.checkInvariants();
    verify(
        sealed.count() == state.jobs().activeJobs().stream().filter(WorkerPool::isSealed).count(),
        "room is kept for exactly the sealed jobs");
  }

  private static boolean isSealed(ZoneJob job) {
    return job.standing() == JobRow.Standing.SEALED;
  }
}

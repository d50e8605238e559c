package custody.core.workers;

import custody.api.Room;
import custody.api.WorkerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The room that other zones may have: what workers have said is free, less what the zone's own jobs
 * wait for or may soon need. It is good for one turn.
 */
public final class FreeCapacity {
  /** Past this, all workers' room is offered as one, so that each kind is named once. */
  private static final int MAX_GROUPED_KINDS = 256;

  /** Other zones send no job of a kind beyond these. */
  static final int MAX_LISTED_KINDS = 10_000;

  /** The rest is for states that grow, and for jobs that several zones send at once. */
  private static final int OFFERED_PERCENT = 90;

  private record Promise(WorkerLink worker, long bytes) {}

  private record Canary(WorkerLink worker, String kind) {}

  private final WorkerPool pool;
  private final List<Promise> promises = new ArrayList<>();
  private final Set<Canary> canaries = new HashSet<>();

  /** By kind. While a shard is down, each pong asks about every kind of every worker. */
  private final Map<String, Integer> leastHandicaps = new HashMap<>();

  /** Live workers that are leaving or may be dead, so that others may have to take their jobs. */
  private final List<WorkerLink> doubted = new ArrayList<>();

  /** All the others were alive at this time. One that has come since may be the heir of any. */
  private long allAliveMs = Long.MAX_VALUE;

  private long lastMetMs = Long.MIN_VALUE;

  FreeCapacity(WorkerPool pool) {
    this.pool = pool;
    for (WorkerLink worker : pool.all()) {
      if (pool.isLive(worker) && worker.isInDoubt()) {
        doubted.add(worker);
      } else if (pool.isLive(worker)) {
        allAliveMs = Math.min(allAliveMs, worker.heardMs);
        lastMetMs = Math.max(lastMetMs, worker.metMs);
      }
    }
  }

  /** Whether there may soon be more room than there is now. */
  public boolean areInDoubt() {
    return pool.isUnsettled() || !doubted.isEmpty() || lastMetMs > allAliveMs;
  }

  /** Whether it has yet to learn what its own jobs need, or what its workers have. */
  public boolean areUnknown() {
    return pool.isNeedUnknown() || !pool.hasHeardAll();
  }

  /** Whether a sealed job that does not fit should come again. A crash loop's doubt never ends. */
  public boolean areWorthWaitingFor() {
    return !pool.hasLongBeenInDoubt()
        && (pool.isUnsettled() || (areInDoubt() && !pool.hasCrashLoop()));
  }

  /** What other zones are told: the room that is offered, for each set of kinds. */
  public List<Room> offer() {
    var byKinds = new LinkedHashMap<List<String>, List<WorkerLink>>();
    for (WorkerInfo logged : pool.state.workers().all()) {
      WorkerLink worker = pool.get(logged.getId());
      if (worker != null && !worker.leaving && logged.getKindsCount() > 0) {
        byKinds.computeIfAbsent(logged.getKindsList(), _ -> new ArrayList<>()).add(worker);
      }
    }
    boolean isGrouped = byKinds.keySet().stream().mapToInt(List::size).sum() <= MAX_GROUPED_KINDS;
    List<String> all =
        byKinds.keySet().stream().flatMap(List::stream).distinct().limit(MAX_LISTED_KINDS).toList();
    var freeBytes = new LinkedHashMap<List<String>, Long>();
    byKinds.forEach((kinds, workers) -> {
      freeBytes.merge(isGrouped ? kinds : all, offeredBytes(workers, kinds, kinds), Long::sum);
      if (isGrouped) {
        workers.stream()
            .map(worker -> notOutdone(worker, kinds))
            .filter(some -> !some.isEmpty() && !some.equals(kinds))
            .distinct()
            .forEach(some -> freeBytes.merge(some, offeredBytes(workers, kinds, some), Long::sum));
      }
    });
    var rooms = new ArrayList<Room>();
    freeBytes.forEach((kinds, bytes) ->
        rooms.add(Room.newBuilder().addAllKinds(kinds).setFreeBytes(bytes).build()));
    return rooms;
  }

  /** For each kind that some worker has not proved, the room that the others offer. */
  public Map<String, Long> soundRoom() {
    var rooms = new TreeMap<String, Long>();
    unsoundKinds().forEach(kind -> rooms.put(kind, offeredBytes(kind, it -> it.hasProved(kind))));
    return rooms;
  }

  /** Those of these kinds for which one more job could open more room. */
  public List<String> kindsToTest(boolean senderCountsCanaries) {
    return unsoundKinds()
        .filter(kind ->
            offeredBytes(
                    kind,
                    it ->
                        it.needsCanary(kind)
                            && (senderCountsCanaries || !it.record.hasHadAllCanaries(kind)))
                > 0)
        .toList();
  }

  private Stream<String> unsoundKinds() {
    return pool.all().stream()
        .filter(worker -> pool.isLive(worker) && !worker.leaving)
        .flatMap(worker -> worker.kinds.stream().filter(kind -> !worker.hasProved(kind)))
        .distinct()
        .limit(MAX_LISTED_KINDS);
  }

  private long offeredBytes(String kind, Predicate<WorkerLink> eligible) {
    return spareBytes(
        staying(kind), List.of(kind), OFFERED_PERCENT, eligible.and(it -> !isOutdone(it, kind)));
  }

  /** The room of those of the workers, which have these kinds, that offer it for just some. */
  private long offeredBytes(List<WorkerLink> workers, List<String> kinds, List<String> some) {
    return pool.state.room().spareJobs() == 0
        ? 0
        : spareBytes(workers, kinds, OFFERED_PERCENT, it -> notOutdone(it, kinds).equals(some));
  }

  /** The worker for a job that arrives, or "" if none can have it. The job takes its room. */
  public String choose(String job, String kind, long bytes) {
    WorkerLink best = pool.best(kind, pool.shardBitOf(job), bytes, _ -> true);
    return best != null && promise(best, kind, bytes) ? best.id : "";
  }

  /**
   * The same for a job that a drain took from where it could pay. A worker that has failed the kind
   * since its last success gets one such job from each call, as a canary. The sender has used up
   * the others' offer when it sends that, so the canary comes before the rest of their room.
   */
  public String chooseForPaying(String job, String kind, long bytes) {
    long shard = pool.shardBitOf(job);
    Predicate<WorkerLink> isTrusted =
        it -> it.hasProved(kind) || (it.isSoundFor(kind) && !it.failed.containsKey(kind));
    WorkerLink best = pool.best(kind, shard, bytes, it -> isTrusted.test(it) && offers(it, bytes));
    if (best == null || !best.reaches(shard)) {
      boolean isReached = staying(kind).stream().anyMatch(it -> it.reaches(shard));
      Predicate<WorkerLink> mayPay = it -> it.reaches(shard) || !isReached;
      Predicate<WorkerLink> wantsCanary =
          it -> it.needsCanary(kind) && !canaries.contains(new Canary(it, kind));
      best = pool.best(kind, shard, bytes, mayPay.and(wantsCanary));
      if (best != null) {
        canaries.add(new Canary(best, kind));
      } else {
        best = pool.best(kind, shard, bytes, mayPay.and(isTrusted));
      }
    }
    if (best != null && best.record.isUnproven(kind)) {
      pool.newestCanary = job;
    }
    return best != null && promise(best, kind, bytes) ? best.id : "";
  }

  private boolean promise(WorkerLink worker, String kind, long bytes) {
    if (!leavesEnough(worker, kind, bytes)) {
      return false;
    }
    worker.load.promise(bytes);
    promises.add(new Promise(worker, bytes));
    return true;
  }

  /** Whether a worker that has not proved the kind has so much room. */
  public boolean includeUnsound(String kind, long bytes) {
    return pool.best(kind, 0, bytes, it -> !it.hasProved(kind)) != null;
  }

  private static boolean offers(WorkerLink worker, long bytes) {
    return worker.load.freeBytes(OFFERED_PERCENT) >= bytes;
  }

  /** Gives back the room of all that it has chosen for. */
  public void cancel() {
    promises.forEach(promise -> promise.worker().load.withdraw(promise.bytes()));
    promises.clear();
  }

  private boolean leavesEnough(WorkerLink best, String kind, long bytes) {
    if (!areInDoubt()
        && pool.unplaced.count() == 0
        && best.load.freeBytes(100) - pool.sealed.bytesOf(best.kinds) >= bytes) {
      return true;
    }
    return spareBytes(staying(kind), best.kinds, 100, worker -> !isOutdone(worker, kind)) >= bytes;
  }

  private List<WorkerLink> staying(String kind) {
    var workers = new ArrayList<WorkerLink>();
    for (String id : pool.state.workers().having(kind)) {
      WorkerLink worker = pool.get(id);
      if (worker != null && !worker.leaving) {
        workers.add(worker);
      }
    }
    return workers;
  }

  /** If all of these workers are in doubt, no other's room is at stake, and their word stands. */
  private long spareBytes(
      List<WorkerLink> workers, List<String> kinds, int percent, Predicate<WorkerLink> eligible) {
    if (pool.isNeedUnknown()) {
      return 0;
    }
    List<WorkerLink> sure = workers.stream().filter(worker -> !worker.isInDoubt()).toList();
    List<WorkerLink> offering = sure.isEmpty() ? workers : sure;
    long bytes =
        -pool.unplaced.bytesOf(kinds) - pool.sealed.bytesOf(kinds) - pool.orphanedBytes(kinds);
    for (WorkerLink worker : offering) {
      boolean counts = worker.isHeard() && worker.metMs <= allAliveMs && eligible.test(worker);
      bytes += counts ? Math.max(0, worker.load.freeBytes(percent)) : 0;
    }
    for (WorkerLink worker : doubted) {
      if (!offering.contains(worker) && !Collections.disjoint(worker.kinds, kinds)) {
        bytes -= worker.load.usedBytes();
      }
    }
    return Math.max(0, bytes);
  }

  /** Whether some room is not offered only because of a cut, which may be over in a moment. */
  public boolean areWithheld() {
    return pool.all().stream()
        .filter(pool::isLive)
        .anyMatch(worker -> worker.kinds.stream().anyMatch(kind -> isOutdone(worker, kind)));
  }

  private List<String> notOutdone(WorkerLink worker, List<String> kinds) {
    return kinds.stream().filter(kind -> !isOutdone(worker, kind)).toList();
  }

  /** Others are told that a kind pays where its best worker does, so a worse one's room is none. */
  private boolean isOutdone(WorkerLink worker, String kind) {
    return worker.isReady()
        && worker.handicap() > 0
        && leastHandicaps.computeIfAbsent(kind, this::leastHandicap) < worker.handicap();
  }

  private int leastHandicap(String kind) {
    return pool.state.workers().having(kind).stream()
        .map(pool::get)
        .filter(Objects::nonNull)
        .mapToInt(WorkerLink::handicap)
        .min()
        .orElse(Integer.MAX_VALUE);
  }
}

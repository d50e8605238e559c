package custody.core.workers;

import custody.api.HeadsReply;
import custody.api.SinkJob;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import custody.core.zone.JobCursor;
import custody.core.zone.ZoneJob;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the jobs that are late by the sink's due times, whatever their workers say. It asks about
 * all in turn, a page at a time, and again about the latest of those that were late.
 */
final class OverdueJobs {
  private static final int PAGE_JOBS = 256;
  private static final int ASK_EVERY_MS = 1000;

  /** Besides the page of the latest, so that one worker's late jobs hide no other's. */
  private static final int KEPT_FOR_A_WORKER = 8;

  /** The sink leaves out jobs that are less late than this. */
  private static final int GRACE_MS = 2000;

  /** A job that has not stepped for so long has stopped. */
  private static final int STILL_MS = 8000;

  /** A job that the sink has not named for so long has caught up. */
  private static final int FORGET_MS = 3000;

  /** A job with shorter delays runs as fast as it can, so it is always behind its schedule. */
  private static final int SHORTEST_DELAY_MS = 100;

  private static final class Sighting {
    SinkJob head;
    long stillSinceMs;
    long heardMs;
    String worker = "";
    long withWorkerSinceMs;

    /** 0 until the job is known to have stopped, or to have longer delays. */
    long overdueMs;

    /** Its last steps left it less late than it was. */
    boolean isCatchingUp;

    long behindAtStepMs;

    Sighting(SinkJob head, long behindMs, long nowMs) {
      this.head = head;
      this.behindAtStepMs = behindMs;
      this.stillSinceMs = nowMs;
    }

    /** A worker that has only just got the job may have paid since. */
    boolean blames(String current) {
      return worker.equals(current) && heardMs - withWorkerSinceMs >= GRACE_MS;
    }
  }

  private final WorkerPool pool;
  private final SinkView sink;
  private final Predicate<ZoneJob> shouldPay;
  private final Map<String, Sighting> late = new LinkedHashMap<>();
  private final JobCursor round;
  private long askAtMs;
  private boolean isFirstRound = true;

  OverdueJobs(WorkerPool pool, SinkView sink, Predicate<ZoneJob> shouldPay) {
    this.pool = pool;
    this.sink = sink;
    this.round = new JobCursor(pool.state.jobs());
    this.shouldPay = shouldPay;
    this.askAtMs = pool.host.monotonicMs() + ASK_EVERY_MS;
  }

  void tick() {
    long nowMs = pool.host.monotonicMs();
    if (nowMs < askAtMs) {
      return;
    }
    askAtMs = nowMs + ASK_EVERY_MS;
    late.values().removeIf(it -> nowMs - it.heardMs > FORGET_MS || watched(it.head) == null);
    if (round.isDone()) {
      beginRound();
    }
    keepTheLatest();
    var page = new LinkedHashSet<>(late.keySet());
    while (page.size() < late.size() + PAGE_JOBS && !round.isDone()) {
      ZoneJob job = round.next();
      if (job != null && shouldPay.test(job)) {
        page.add(job.id());
      }
    }
    sink.askOverdue(page, GRACE_MS);
  }

  /** A leader begins at the page that the date picks, or short terms would see only the first. */
  private void beginRound() {
    round.restart();
    int pages = Math.ceilDiv(pool.state.jobs().activeJobs().size(), PAGE_JOBS);
    if (isFirstRound && pages > 0) {
      int toSkip = Math.floorMod(pool.host.wallMs() / ASK_EVERY_MS, pages) * PAGE_JOBS;
      while (toSkip > 0) {
        toSkip -= round.next() == null ? 0 : 1;
      }
      // The round goes on from here, and wraps round to the jobs that were skipped.
      round.restart();
    }
    isFirstRound = false;
  }

  /** The others are seen again in their turn. Those not yet judged are a few seconds' pages. */
  private void keepTheLatest() {
    List<Sighting> judged =
        late.values().stream()
            .filter(it -> it.overdueMs > 0)
            .sorted(Comparator.comparingLong(it -> -it.overdueMs))
            .toList();
    var byWorker = new HashMap<String, Integer>();
    for (int rank = 0; rank < judged.size(); rank++) {
      Sighting seen = judged.get(rank);
      if (byWorker.merge(seen.worker, 1, Integer::sum) > KEPT_FOR_A_WORKER && rank >= PAGE_JOBS) {
        late.remove(seen.head.getJob());
      }
    }
  }

  private @Nullable ZoneJob watched(SinkJob head) {
    ZoneJob job = pool.state.jobs().findActive(head.getJob());
    return job != null && shouldPay.test(job) ? job : null;
  }

  void onOverdue(HeadsReply reply) {
    for (SinkJob head : reply.getJobsList()) {
      ZoneJob job = watched(head);
      if (job != null) {
        onOverdue(job, head, head.getDueMs() == 0 ? 0 : reply.getTimeMs() - head.getDueMs());
      }
    }
  }

  private void onOverdue(ZoneJob job, SinkJob head, long behindMs) {
    long nowMs = pool.host.monotonicMs();
    Sighting seen = late.computeIfAbsent(job.id(), _ -> new Sighting(head, behindMs, nowMs));
    seen.heardMs = nowMs;
    if (!seen.worker.equals(job.worker())) {
      seen.worker = job.worker();
      seen.withWorkerSinceMs = nowMs;
    }
    long steps = head.getLastStep() - seen.head.getLastStep();
    if (steps <= 0) {
      long stillMs = nowMs - seen.stillSinceMs;
      seen.overdueMs = stillMs >= STILL_MS || seen.overdueMs > 0 ? Math.max(behindMs, stillMs) : 0;
      seen.isCatchingUp &= stillMs < STILL_MS;
    } else if ((head.getDueMs() - seen.head.getDueMs()) / steps >= SHORTEST_DELAY_MS) {
      seen.head = head;
      seen.stillSinceMs = nowMs;
      seen.overdueMs = behindMs;
      seen.isCatchingUp = behindMs < seen.behindAtStepMs;
      seen.behindAtStepMs = behindMs;
    } else {
      late.remove(job.id());
    }
  }

  /** Gives each worker its latest job, unless it admits to a later one itself. */
  void describe(ZoneInfo.Builder zone) {
    var workers = new LinkedHashMap<String, WorkerInfo.Builder>();
    zone.getWorkersBuilderList().forEach(worker -> workers.put(worker.getId(), worker));
    for (Sighting seen : late.values()) {
      ZoneJob job = watched(seen.head);
      WorkerInfo.Builder worker = workers.get(seen.worker);
      if (job != null && worker != null && seen.blames(job.worker()) && isWorse(seen, worker)) {
        worker
            .setOverdueMs(seen.overdueMs)
            .setOverdueJob(job.id())
            .setCatchingUp(seen.isCatchingUp);
      }
    }
  }

  /** A job that is catching up must not hide one that has stopped or is falling behind. */
  private static boolean isWorse(Sighting seen, WorkerInfo.Builder reported) {
    boolean isStuck = !seen.isCatchingUp && seen.overdueMs >= STILL_MS;
    boolean wasStuck = !reported.getCatchingUp() && reported.getOverdueMs() >= STILL_MS;
    return isStuck == wasStuck ? seen.overdueMs > reported.getOverdueMs() : isStuck;
  }
}

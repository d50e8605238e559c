package custody.core.workers;

import custody.api.HeadsReply;
import custody.api.SinkJob;
import custody.api.WorkerInfo;
import custody.api.ZoneInfo;
import custody.core.zone.Job;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Finds the jobs that are late by the sink's due times, whatever their workers say. It asks about
 * all in turn, a page at a time, and again about each that was late.
 */
final class Arrears {
  private static final int PAGE_JOBS = 256;
  private static final int ASK_EVERY_MS = 1000;

  /** The sink leaves out jobs that are less late than this. */
  private static final int GRACE_MS = 2000;

  /** A job that has not stepped for so long has stopped. */
  private static final int STILL_MS = 8000;

  /** A job that the sink has not named for so long has caught up. */
  private static final int FORGET_MS = 3000;

  /** A job with shorter delays runs as fast as it can, so it is always behind its schedule. */
  private static final int SHORTEST_DELAY_MS = 100;

  /** {@code overdueMs} is 0 until the job is known to have stopped, or to have longer delays. */
  private record Sighting(SinkJob head, long stillSinceMs, long heardMs, long overdueMs) {}

  private final WorkerPool pool;
  private final SinkView sink;
  private final Predicate<Job> shouldPay;
  private final Map<String, Sighting> late = new LinkedHashMap<>();
  private final Queue<Job> round = new ArrayDeque<>();
  private long askAtMs;

  Arrears(WorkerPool pool, SinkView sink, Predicate<Job> shouldPay) {
    this.pool = pool;
    this.sink = sink;
    this.shouldPay = shouldPay;
    this.askAtMs = pool.host.monotonicMs() + ASK_EVERY_MS;
  }

  void tick() {
    long nowMs = pool.host.monotonicMs();
    if (nowMs < askAtMs) {
      return;
    }
    askAtMs = nowMs + ASK_EVERY_MS;
    late.values().removeIf(it -> nowMs - it.heardMs() > FORGET_MS || !isWatched(it.head()));
    if (round.isEmpty()) {
      round.addAll(pool.state.jobs().activeJobs());
    }
    var page = new LinkedHashSet<>(late.keySet());
    while (page.size() < PAGE_JOBS && !round.isEmpty()) {
      Job job = round.remove();
      if (shouldPay.test(job)) {
        page.add(job.id());
      }
    }
    sink.askOverdue(page, GRACE_MS);
  }

  private boolean isWatched(SinkJob head) {
    Job job = pool.state.jobs().findActive(head.getJob());
    return job != null && shouldPay.test(job);
  }

  void onOverdue(HeadsReply reply) {
    for (SinkJob head : reply.getJobsList()) {
      onOverdue(head, head.getDueMs() == 0 ? 0 : reply.getTimeMs() - head.getDueMs());
    }
  }

  private void onOverdue(SinkJob head, long behindMs) {
    long nowMs = pool.host.monotonicMs();
    Sighting last = late.get(head.getJob());
    if (last == null) {
      late.put(head.getJob(), new Sighting(head, nowMs, nowMs, 0));
      return;
    }
    long steps = head.getLastStep() - last.head().getLastStep();
    long delaysMs = head.getDueMs() - last.head().getDueMs();
    if (steps <= 0) {
      long stillMs = nowMs - last.stillSinceMs();
      long overdueMs =
          stillMs >= STILL_MS || last.overdueMs() > 0 ? Math.max(behindMs, stillMs) : 0;
      late.put(head.getJob(), new Sighting(last.head(), last.stillSinceMs(), nowMs, overdueMs));
    } else if (delaysMs / steps >= SHORTEST_DELAY_MS) {
      late.put(head.getJob(), new Sighting(head, nowMs, nowMs, behindMs));
    } else {
      late.remove(head.getJob());
    }
  }

  /** Gives each worker its latest job, unless it admits to a later one itself. */
  void describe(ZoneInfo.Builder zone) {
    var workers = new LinkedHashMap<String, WorkerInfo.Builder>();
    zone.getWorkersBuilderList().forEach(worker -> workers.put(worker.getId(), worker));
    late.forEach((id, sighting) -> {
      Job job = pool.state.jobs().findActive(id);
      WorkerInfo.Builder worker =
          job != null && shouldPay.test(job) ? workers.get(job.worker()) : null;
      if (worker != null && sighting.overdueMs() > worker.getOverdueMs()) {
        worker.setOverdueMs(sighting.overdueMs()).setOverdueJob(id);
      }
    });
  }
}

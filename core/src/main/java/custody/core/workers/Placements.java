package custody.core.workers;

import custody.api.Footprint;
import custody.core.rows.JobRow;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Which job is on which worker. It keeps each worker's counts. */
final class Placements {
  private final Map<String, Placement> byJob = new HashMap<>();

  @Nullable Placement get(String job) {
    return byJob.get(job);
  }

  /** The job's placement, if this worker has started that epoch of it. */
  @Nullable Placement startedAt(String job, WorkerLink worker, long epoch) {
    Placement at = byJob.get(job);
    return at != null && at.started && at.worker.equals(worker) && at.epoch == epoch ? at : null;
  }

  /** By its id, since a worker that was forgotten comes back as a new link. */
  Queue<String> jobsOf(WorkerLink worker) {
    var jobs = new ArrayDeque<String>();
    byJob.forEach((job, placement) -> {
      if (placement.worker.id.equals(worker.id)) {
        jobs.add(job);
      }
    });
    return jobs;
  }

  Placement add(String job, JobRow row, WorkerLink worker) {
    var placement =
        new Placement(
            worker, row.getHead().getEpoch(), Footprint.of(row.getStay().getStateBytes()));
    uncount(byJob.put(job, placement));
    worker.load.onPlaced(placement.bytes);
    return placement;
  }

  void start(Placement placement) {
    placement.started = true;
    placement.worker.jobs++;
    placement.worker.load.onStarted(placement.bytes);
  }

  void fail(Placement placement, String problem, String publicProblem) {
    placement.worker.failed += placement.hasFailed() ? 0 : 1;
    placement.problem = problem.isEmpty() ? "failed" : problem;
    placement.publicProblem = publicProblem;
  }

  @Nullable Placement remove(String job) {
    Placement placement = byJob.remove(job);
    uncount(placement);
    return placement;
  }

  private static void uncount(@Nullable Placement placement) {
    if (placement != null) {
      placement.worker.jobs -= placement.started ? 1 : 0;
      placement.worker.failed -= placement.hasFailed() ? 1 : 0;
      placement.worker.load.onRemoved(placement.bytes, placement.started);
    }
  }
}

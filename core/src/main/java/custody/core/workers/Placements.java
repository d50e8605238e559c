package custody.core.workers;

import custody.core.zone.JobNotes;
import custody.core.zone.ZoneJob;
import org.jspecify.annotations.Nullable;

/** Which job is on which worker. It keeps each worker's counts. */
final class Placements {
  private final JobNotes.Column<Placement> byJob;

  Placements(JobNotes notes) {
    this.byJob = notes.newColumn();
  }

  @Nullable Placement get(@Nullable ZoneJob job) {
    return byJob.get(job);
  }

  /** The job's placement, if this worker has started that epoch of it. */
  @Nullable Placement startedAt(ZoneJob job, WorkerLink worker, long epoch) {
    Placement at = byJob.get(job);
    return at != null && at.isStarted() && at.worker.equals(worker) && at.epoch == epoch
        ? at
        : null;
  }

  boolean isStarted(@Nullable ZoneJob job) {
    Placement placement = byJob.get(job);
    return placement != null && placement.isStarted();
  }

  Placement add(ZoneJob job, WorkerLink worker, long bytes) {
    var placement = new Placement(job, worker, bytes);
    uncount(byJob.get(job));
    byJob.set(job, placement);
    worker.placed++;
    worker.load.onPlaced(placement.bytes);
    return placement;
  }

  void start(Placement placement) {
    placement.onStarted();
    placement.worker.jobs++;
    placement.worker.load.onStarted(placement.bytes);
  }

  void resize(Placement started, long bytes) {
    started.worker.load.onResized(bytes - started.bytes);
    started.bytes = bytes;
  }

  void fail(Placement placement, String problem, String publicProblem) {
    placement.worker.failed.put(placement.kind, placement.job);
    placement.problem = problem.isEmpty() ? "failed" : problem;
    placement.publicProblem = publicProblem;
  }

  @Nullable Placement remove(ZoneJob job) {
    Placement placement = byJob.get(job);
    byJob.set(job, null);
    uncount(placement);
    return placement;
  }

  private static void uncount(@Nullable Placement placement) {
    if (placement != null) {
      placement.worker.placed--;
      placement.worker.jobs -= placement.isStarted() ? 1 : 0;
      placement.worker.failed.remove(placement.kind, placement.job);
      placement.worker.load.onRemoved(placement.bytes, placement.isStarted());
    }
  }
}

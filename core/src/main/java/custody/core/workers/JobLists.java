package custody.core.workers;

import com.google.protobuf.ByteString;
import custody.api.HeldJob;
import custody.api.Inventory;
import custody.api.WorkerOrders;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneJobs;
import java.util.List;
import java.util.function.Consumer;

/**
 * Learns from a worker's list which jobs it runs. Each page is taken in as it comes. A new list
 * outdates all that the leader knew of that worker's jobs, without a visit to any of them.
 */
final class JobLists {
  /** A worker may list this many more jobs than the zone has. The rest wait for its next list. */
  private static final int MOST_STALE_JOBS = 100_000;

  private final WorkerPool pool;
  private final Scheduler scheduler;
  private final Placements placements;
  private final ZoneJobs jobs;

  JobLists(WorkerPool pool, Scheduler scheduler) {
    this.pool = pool;
    this.scheduler = scheduler;
    this.placements = scheduler.placements;
    this.jobs = pool.state.jobs();
  }

  void onPage(WorkerLink worker, Consumer<WorkerOrders> stream, List<HeldJob> page) {
    if (!worker.isListingOn(stream)) {
      worker.beginList(stream);
    }
    if (worker.listedJobs < jobs.activeJobs().size() + MOST_STALE_JOBS) {
      worker.listedJobs += page.size();
      page.forEach(held -> adopt(worker, held));
    }
  }

  /** Takes the inventory that ends a list. The sweep then starts the jobs that it lacked. */
  void onComplete(WorkerLink worker, Consumer<WorkerOrders> stream, Inventory inventory) {
    onPage(worker, stream, inventory.getJobsList());
    worker.endList();
    worker.load.setUsed(inventory);
    scheduler.trials.callOffUnless(worker, id -> placements.isStarted(jobs.findActive(id)));
    scheduler.reviewAll();
  }

  private void adopt(WorkerLink worker, HeldJob held) {
    if (!held.getOnTrial()) {
      // Its report may have been lost with a stream.
      scheduler.trials.onTried(held.getJob(), worker);
    }
    ZoneJob job = jobs.findActive(held.getJob());
    if (job == null
        || !Scheduler.isRightful(job, worker, held.getEpoch())
        || scheduler.stops.has(job)
        || scheduler.quarantineOf(job.id()) != null) {
      worker.stop(held.getJob(), held.getEpoch(), ByteString.EMPTY);
      return;
    }
    pool.footprints().hear(job, held.getFootprintBytes());
    Placement placement = placements.add(job, worker, pool.footprints().of(job));
    placements.start(placement);
    if (!held.getProblem().isEmpty()) {
      placements.fail(placement, held.getProblem(), held.getPublicProblem());
      scheduler.review(job);
    }
  }
}

package custody.core.workers;

import custody.core.zone.ZoneJob;

/** A job that the log gives to a live worker, whose room it takes whether or not it has started. */
final class Placement {
  final String job;
  final String kind;
  final WorkerLink worker;
  final long epoch;
  long bytes;

  /** How many lists of its jobs the worker had begun by then. */
  private final int lists;

  private boolean started;

  /** Whether its worker has offered a state yet. */
  boolean hasOffered;

  /** {@link WorkerPool#codeChanges} at its Start. */
  int codeChanges;

  /** Why it has failed, if it has. This may quote its state. */
  String problem = "";

  String publicProblem = "";

  Placement(ZoneJob job, WorkerLink worker, long bytes) {
    this.job = job.id();
    this.kind = job.kind();
    this.worker = worker;
    this.epoch = job.epoch();
    this.bytes = bytes;
    this.lists = worker.lists;
  }

  /** Whether the worker has begun a list since, and the job has not been in that. */
  boolean isOutdated() {
    return lists != worker.lists;
  }

  /** Whether the worker is known to have it. */
  boolean isStarted() {
    return started && !isOutdated();
  }

  void onStarted() {
    started = true;
  }

  boolean hasFailed() {
    return !problem.isEmpty() && !isOutdated();
  }

  /** R16: what a caller from this zone, or from another site, is told. */
  String problemFor(boolean ownSite) {
    if (ownSite || problem.isEmpty()) {
      return problem;
    }
    return publicProblem.isEmpty() ? "only its own zone's operators are told why" : publicProblem;
  }
}

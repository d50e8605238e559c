package custody.core.workers;

/** A job that the log gives to a live worker, whose room it takes whether or not it has started. */
final class Placement {
  final String job;
  final WorkerLink worker;
  final long epoch;
  long bytes;

  /** Whether the worker is known to have it. */
  boolean started;

  /** When the wait in its Start ends, by the leader's monotonic clock. */
  long wakesAtMs = Long.MIN_VALUE;

  /** Why it has failed, if it has. This may quote its state. */
  String problem = "";

  String publicProblem = "";

  Placement(String job, WorkerLink worker, long epoch, long bytes) {
    this.job = job;
    this.worker = worker;
    this.epoch = epoch;
    this.bytes = bytes;
  }

  boolean hasFailed() {
    return !problem.isEmpty();
  }

  /** R16: what a caller from this zone, or from another site, is told. */
  String problemFor(boolean ownSite) {
    if (ownSite || problem.isEmpty()) {
      return problem;
    }
    return publicProblem.isEmpty() ? "only its own zone's operators are told why" : publicProblem;
  }
}

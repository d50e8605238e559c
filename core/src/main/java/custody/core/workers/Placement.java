package custody.core.workers;

/** A job that a worker is known to have. Its problem, if any, may quote its state. */
record Placement(WorkerLink worker, long epoch, String problem, String publicProblem) {
  Placement(WorkerLink worker, long epoch) {
    this(worker, epoch, "", "");
  }

  boolean isAt(WorkerLink other, long otherEpoch) {
    return worker.equals(other) && epoch == otherEpoch;
  }

  /** R16: what a caller from this zone, or from another site, is told. */
  String problemFor(boolean ownSite) {
    if (ownSite || problem.isEmpty()) {
      return problem;
    }
    return publicProblem.isEmpty() ? "only its own zone's operators are told why" : publicProblem;
  }

  void count(int change) {
    worker.jobs += change;
    worker.failed += problem.isEmpty() ? 0 : change;
  }
}

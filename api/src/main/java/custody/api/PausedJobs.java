package custody.api;

/** A paused job keeps its worker, so only the sink can tell it from one that runs. */
public final class PausedJobs {
  private PausedJobs() {}

  /** Adds the sink's word to a zone's account of the job. */
  public static JobInfo.Builder mark(JobInfo.Builder job, boolean isPaused) {
    if (isPaused && job.getStatus() == JobInfo.Status.RUNNING) {
      job.setStatus(JobInfo.Status.WAITING);
    }
    return job.setPaused(isPaused).clearSinkProblem();
  }
}

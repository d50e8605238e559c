package custody.api;

/**
 * The sink's count of the jobs that a zone holds, or that are on their way to or from it.
 *
 * @param unpaid those that have a step which is over 2 s late
 */
public record JobCount(long jobs, long unpaid, long longestUnpaidMs) {
  public static final JobCount NONE = new JobCount(0, 0, 0);

  public JobCount plus(JobCount other) {
    return new JobCount(
        jobs + other.jobs, unpaid + other.unpaid, Math.max(longestUnpaidMs, other.longestUnpaidMs));
  }
}

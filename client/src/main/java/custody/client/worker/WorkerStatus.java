package custody.client.worker;

/**
 * How a worker fares.
 *
 * @param jobs all that it has, failed ones included
 * @param usedBytes what they take of {@code roomBytes}, and what steps that wait for room lack
 * @param paidSteps since it started
 * @param overdueMs how long its oldest due step has waited to be paid
 * @param unreachableShards the sink's shards that do not answer it
 * @param isCodeRefused whether the zone accepts other code than it has, for one of its kinds
 */
public record WorkerStatus(
    int jobs,
    int failedJobs,
    long usedBytes,
    long roomBytes,
    long paidSteps,
    long overdueMs,
    boolean reachesZone,
    int unreachableShards,
    boolean leaving,
    boolean isCodeRefused) {

  /** For a worker whose code the zone accepts. */
  public WorkerStatus(
      int jobs,
      int failedJobs,
      long usedBytes,
      long roomBytes,
      long paidSteps,
      long overdueMs,
      boolean reachesZone,
      int unreachableShards,
      boolean leaving) {
    this(
        jobs,
        failedJobs,
        usedBytes,
        roomBytes,
        paidSteps,
        overdueMs,
        reachesZone,
        unreachableShards,
        leaving,
        /* isCodeRefused= */ false);
  }

  /** Whether it can take jobs and pay them. */
  public boolean isReady() {
    return reachesZone && unreachableShards == 0 && !leaving && !isCodeRefused;
  }
}

package custody.core.standby;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Fetches the states of jobs that this zone should run, and remembers which are nowhere. That is so
 * only once every other zone has said that it has none, since such a job is then given up for good.
 * Silence says nothing.
 */
public final class MissingStates {
  private final Fetcher fetcher;

  /** By job, the zones that could not say, the last time that all were asked. */
  private Map<String, Set<String>> unsureByJob = new HashMap<>();

  MissingStates(Fetcher fetcher) {
    this.fetcher = fetcher;
  }

  /**
   * Tries once, as the jobs' holder or its standby. The states that come appear among the zone's
   * copies. Call it again for any that are still needed.
   */
  public void fetch(List<String> jobs) {
    // What is heard after the next forget() must not count.
    Map<String, Set<String>> found = unsureByJob;
    fetcher.fetch(jobs, (missing, unsure) -> missing.forEach(job -> found.put(job, unsure)));
  }

  /** Whether no zone had a state of the job left to give. */
  public boolean isNowhere(String job) {
    return Set.of().equals(unsureByJob.get(job));
  }

  /** The zones that may have a state of the job. It is empty until the first fetch has ended. */
  public Set<String> unsureZones(String job) {
    return unsureByJob.getOrDefault(job, Set.of());
  }

  public void forget() {
    unsureByJob = new HashMap<>();
  }
}

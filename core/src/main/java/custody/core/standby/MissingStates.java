package custody.core.standby;

import custody.core.standby.Fetcher.Doubts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the states of jobs that this zone should run, and remembers which are nowhere. That is so
 * only once every other zone has said that it has none, since such a job is then given up for good.
 * Silence says nothing.
 */
public final class MissingStates {
  private final Fetcher fetcher;

  /** By job, what was left in doubt the last time that all zones were asked. */
  private Map<String, Doubts> doubtsByJob = new HashMap<>();

  MissingStates(Fetcher fetcher) {
    this.fetcher = fetcher;
  }

  /**
   * Tries once, as the jobs' holder or its standby. The states that come appear among the zone's
   * copies. Call it again for any that are still needed.
   */
  public void fetch(List<String> jobs) {
    // What is heard after the next forget() must not count.
    Map<String, Doubts> found = doubtsByJob;
    fetcher.fetch(jobs, (missing, doubts) -> missing.forEach(job -> found.put(job, doubts)));
  }

  /** Whether no zone had a state of the job left to give. */
  public boolean isNowhere(String job) {
    return doubtsByJob.containsKey(job)
        && unsureZones(job).isEmpty()
        && keeperOfUnchecked(job) == null;
  }

  /** The zones that may have a state of the job. It is empty until the first fetch has ended. */
  public Set<String> unsureZones(String job) {
    Doubts doubts = doubtsByJob.get(job);
    return doubts == null ? Set.of() : doubts.unsureZones();
  }

  /** A zone whose state of the job nothing can check, and that is not its holder's standby. */
  public @Nullable String keeperOfUnchecked(String job) {
    Doubts doubts = doubtsByJob.get(job);
    return doubts == null ? null : doubts.uncheckedKeeperByJob().get(job);
  }

  public void forget() {
    doubtsByJob = new HashMap<>();
  }
}

package custody.core.workers;

import custody.api.Footprint;
import custody.api.Limits;
import custody.core.zone.Job;
import java.util.HashMap;
import java.util.Map;

/**
 * The room that each job takes now. A stored state may be a hundred steps old, so its size counts
 * only until a worker, or the zone that sent the job, says otherwise.
 */
public final class Footprints {
  private final Map<String, Long> heard = new HashMap<>();

  public long of(Job job) {
    Long bytes = heard.isEmpty() ? null : heard.get(job.id());
    return bytes == null ? Footprint.of(job.stateBytes()) : bytes;
  }

  /** What it takes on a worker that starts it from its stored state. */
  public long toStart(Job job) {
    return toStart(job.stateBytes(), of(job));
  }

  public static long toStart(int stateBytes, long saidBytes) {
    return Math.max(Footprint.of(stateBytes), bounded(saidBytes));
  }

  /** 0 says nothing. A figure that replaces another is kept, as the stored size may yet change. */
  void hear(Job job, long bytes) {
    if (bytes == 0) {
      forget(job);
    } else if (bytes != Footprint.of(job.stateBytes()) || heard.containsKey(job.id())) {
      heard.put(job.id(), bounded(bytes));
    }
  }

  /** A copy of an envelope may come after the job's worker has spoken. */
  public void onArrived(Job job, long bytes) {
    heard.putIfAbsent(job.id(), bounded(bytes));
  }

  void forget(Job job) {
    heard.remove(job.id());
  }

  private static long bounded(long bytes) {
    return Math.clamp(bytes, Footprint.JOB_BYTES, Footprint.of(Limits.STATE_BYTES));
  }
}

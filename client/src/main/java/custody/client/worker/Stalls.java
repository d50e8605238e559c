package custody.client.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/** The runs whose due step waits for room or a thread, through no fault of their own. */
final class Stalls {
  static final long RETRY_MS = 1000;

  private static final int MOST_LISTED = 256;

  private final SequencedMap<RunningJob, Long> lackedBy = new LinkedHashMap<>();

  /** When a step of each kind last found no thread. */
  private final Map<String, Long> threadlessMs = new TreeMap<>();

  private long lackedBytes;

  /** A run that lacks no room lacks a thread. */
  void add(RunningJob run, long lacked, long nowMs) {
    if (lacked == 0) {
      threadlessMs.put(run.kind, nowMs);
    }
    if (lackedBy.putIfAbsent(run, lacked) == null) {
      lackedBytes += lacked;
    }
  }

  void onStepped(RunningJob run) {
    if (!threadlessMs.isEmpty() && lackedBy.containsKey(run)) {
      threadlessMs.remove(run.kind);
    }
    remove(run);
  }

  /** They outlast the stalled jobs, which the zone takes away. The threads may yet come back. */
  Set<String> threadlessKinds(long nowMs) {
    threadlessMs.values().removeIf(thenMs -> nowMs - thenMs >= FailingKinds.FORGET_MS);
    return threadlessMs.keySet();
  }

  /** The ids of those whose turn it is to be listed. */
  List<String> nextJobs() {
    List<RunningJob> listed = lackedBy.keySet().stream().limit(MOST_LISTED).toList();
    listed.forEach(run -> lackedBy.putLast(run, lackedBy.getOrDefault(run, 0L)));
    return listed.stream().map(run -> run.job).toList();
  }

  void remove(RunningJob run) {
    Long lacked = lackedBy.isEmpty() ? null : lackedBy.remove(run);
    lackedBytes -= lacked == null ? 0 : lacked;
  }

  /** How much more room they need together. */
  long lackedBytes() {
    return lackedBytes;
  }
}

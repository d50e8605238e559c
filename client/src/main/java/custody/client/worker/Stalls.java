package custody.client.worker;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The runs whose due step waits for room or a thread, through no fault of their own. */
final class Stalls {
  static final long RETRY_MS = 1000;

  private record Stall(long dueSinceMs, long lackedBytes) {}

  private final SequencedMap<Run, Stall> byAge = new LinkedHashMap<>();
  private long lackedBytes;

  /** A run that stalls again keeps its place. */
  void add(Run run, long lacked) {
    if (byAge.putIfAbsent(run, new Stall(run.dueSinceMs, lacked)) == null) {
      lackedBytes += lacked;
    }
  }

  void remove(Run run) {
    Stall stall = byAge.isEmpty() ? null : byAge.remove(run);
    lackedBytes -= stall == null ? 0 : stall.lackedBytes();
  }

  /** How much more room they need together. */
  long lackedBytes() {
    return lackedBytes;
  }

  long oldestDueMs() {
    return byAge.isEmpty() ? Long.MAX_VALUE : byAge.firstEntry().getValue().dueSinceMs();
  }
}

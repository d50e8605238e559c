package custody.client.worker;

import java.util.HashMap;
import java.util.Map;

/** The runs whose due step waits for room or a thread, through no fault of their own. */
final class Stalls {
  static final long RETRY_MS = 1000;

  private final Map<Run, Long> lackedBy = new HashMap<>();
  private long lackedBytes;

  void add(Run run, long lacked) {
    if (lackedBy.putIfAbsent(run, lacked) == null) {
      lackedBytes += lacked;
    }
  }

  void remove(Run run) {
    Long lacked = lackedBy.isEmpty() ? null : lackedBy.remove(run);
    lackedBytes -= lacked == null ? 0 : lacked;
  }

  /** How much more room they need together. */
  long lackedBytes() {
    return lackedBytes;
  }
}

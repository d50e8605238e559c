package custody.client.worker;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The kinds that this worker may be unable to run, as when it lacks a library. A job of such a kind
 * has failed here, and the sink has confirmed no step of that kind for this process.
 */
final class FailingKinds {
  /** The job itself may have been at fault, so the worker gets another chance after this long. */
  static final long FORGET_MS = 10 * 60_000;

  private final Set<String> confirmed = new HashSet<>();
  private final Set<String> newlyFailed = new HashSet<>();
  private final Map<String, Long> lastFailureMs = new TreeMap<>();

  void onConfirmed(String kind) {
    confirmed.add(kind);
  }

  /** Returns whether the kind was not failing before, and now is. */
  boolean onFailed(String kind) {
    return !confirmed.contains(kind) && newlyFailed.add(kind) && !lastFailureMs.containsKey(kind);
  }

  List<String> list(long nowMs) {
    newlyFailed.forEach(kind -> lastFailureMs.put(kind, nowMs));
    newlyFailed.clear();
    lastFailureMs.keySet().removeAll(confirmed);
    lastFailureMs.values().removeIf(thenMs -> nowMs - thenMs >= FORGET_MS);
    return List.copyOf(lastFailureMs.keySet());
  }
}

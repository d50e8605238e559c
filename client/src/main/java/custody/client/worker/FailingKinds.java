package custody.client.worker;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The kinds that this worker may be unable to run, as when it lacks a library. A job of such a kind
 * has failed here, and no step of it has succeeded since the process began.
 */
final class FailingKinds {
  /** The job itself may have been at fault, so the worker gets another chance after this long. */
  static final long FORGET_MS = 10 * 60_000;

  private final Set<String> confirmed = new HashSet<>();
  private final Set<String> newlyFailed = new HashSet<>();

  /** Those of which a step has failed since one last succeeded. */
  private final Set<String> doubted = new HashSet<>();

  private final Map<String, Long> lastFailureMs = new TreeMap<>();

  /** Whether no step of it has succeeded since the process began, or since one last failed. */
  boolean isUnproven(String kind) {
    return !confirmed.contains(kind) || doubted.contains(kind);
  }

  /** The sink has taken a step of the kind, or called it early. */
  void onConfirmed(String kind) {
    confirmed.add(kind);
    doubted.remove(kind);
  }

  /** Returns whether the kind was not failing before, and now is. */
  boolean onFailed(String kind) {
    doubted.add(kind);
    return !confirmed.contains(kind) && newlyFailed.add(kind) && !lastFailureMs.containsKey(kind);
  }

  /**
   * A kind is not forgotten while a failed job of it is still here, for want of a better worker.
   */
  List<String> list(long nowMs, Collection<RunningJob> runs) {
    newlyFailed.forEach(kind -> lastFailureMs.put(kind, nowMs));
    newlyFailed.clear();
    lastFailureMs.keySet().removeAll(confirmed);
    lastFailureMs.replaceAll(
        (kind, thenMs) -> nowMs - thenMs >= FORGET_MS && hasFailedJob(kind, runs) ? nowMs : thenMs);
    lastFailureMs.values().removeIf(thenMs -> nowMs - thenMs >= FORGET_MS);
    return List.copyOf(lastFailureMs.keySet());
  }

  private static boolean hasFailedJob(String kind, Collection<RunningJob> runs) {
    return runs.stream()
        .anyMatch(run -> run.phase == RunningJob.Phase.FAILED && run.kind.equals(kind));
  }
}

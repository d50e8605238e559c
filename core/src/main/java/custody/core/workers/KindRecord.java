package custody.core.workers;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import custody.api.Inventory;
import java.util.HashSet;
import java.util.Set;

/** What one worker's last inventory said of whether it can run each kind. */
final class KindRecord {
  /** A job of each has failed there, and no step has ever succeeded. */
  private Set<String> failing = Set.of();

  /** No step of these has succeeded there since it began, or since one last failed. */
  private Set<String> unproven = Set.of();

  /** Those of which no job has been started early since that inventory. */
  private final Set<String> toStartEarly = new HashSet<>();

  /** For each of those, the jobs that it has been given since. */
  private final Multiset<String> startedUnproven = HashMultiset.create();

  /** The failed jobs of failing kinds that it has given up, or been given to try. */
  private final SetMultimap<String, String> tried = HashMultimap.create();

  /** Returns whether they have changed. */
  boolean hearFailing(Inventory inventory) {
    Set<String> before = failing;
    failing = Set.copyOf(inventory.getFailingKindsList());
    tried.keySet().retainAll(failing);
    return !failing.equals(before);
  }

  /** Returns whether they have changed, which on a busy worker may be at every inventory. */
  boolean hearUnproven(Inventory inventory) {
    Set<String> before = unproven;
    unproven = new HashSet<>(inventory.getKindsToProveList());
    unproven.addAll(inventory.getUnprovenKindsMap().keySet());
    startedUnproven.retainAll(unproven);
    toStartEarly.clear();
    toStartEarly.addAll(unproven);
    return !unproven.equals(before);
  }

  boolean isSuspected(String kind) {
    return failing.contains(kind);
  }

  boolean isUnproven(String kind) {
    return unproven.contains(kind);
  }

  /**
   * Whether the next job of the kind should compute its step before it is due, to prove the kind.
   * The sink pays nothing early.
   */
  boolean takeEarlyStart(String kind) {
    return toStartEarly.remove(kind);
  }

  void onStart(String kind) {
    if (unproven.contains(kind)) {
      startedUnproven.add(kind);
    }
  }

  /** Whether it has had as many jobs to prove the kind with as a drain would send it. */
  boolean hasHadAllCanaries(String kind) {
    return startedUnproven.count(kind) >= WorkerPool.FAILURES_TO_GIVE_UP;
  }

  void noteTried(String kind, String job) {
    if (failing.contains(kind)) {
      tried.put(kind, job);
    }
  }

  Set<String> tried(String kind) {
    return tried.get(kind);
  }
}

package custody.core.workers;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import custody.api.Inventory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is known of whether one worker can run each kind. A kind that has only ever failed there may
 * just have met bad jobs. The worker settles that by rehearsing a step of a job that a drain
 * brings. One that cannot rehearse is given such a job as a test.
 */
final class KindRecord {
  /** The sink may still object to a step that was computed. This gives it three seconds. */
  private static final int INVENTORIES_TO_PASS = 6;

  /** A job that is chosen may never be admitted. */
  private static final int INVENTORIES_TO_START = 6;

  /** Each failed rehearsal returns a job, so the next waits for about a second. */
  private static final int INVENTORIES_TO_REST = 3;

  /** The job may have been at fault, so a failed rehearsal counts for only ten minutes. */
  private static final int INVENTORIES_TO_FORGET = 1200;

  private static final class Test {
    final String job;
    boolean isStarted;
    boolean isComputed;
    int inventories;

    Test(String job) {
      this.job = job;
    }
  }

  /** One that has passed is forgotten at once. */
  static final class Rehearsal {
    final String job;
    boolean isAnswered;
    boolean isLate;
    private boolean followsFailure;
    private int inventories;

    Rehearsal(String job) {
      this.job = job;
    }

    private boolean hasRested() {
      return inventories >= INVENTORIES_TO_REST;
    }
  }

  /** The kinds that it offers to rehearse, each with how many rehearsals have ended. */
  private Map<String, Long> unproven = Map.of();

  private final Map<String, Rehearsal> rehearsals = new HashMap<>();

  /** The kinds that it lists as failing. All that follows is only of those. */
  private Set<String> failing = Set.of();

  private final Map<String, Test> tests = new HashMap<>();
  private final Set<String> broken = new HashSet<>();

  /** A worker may list these until the step of the test is due, and paid. */
  private final Set<String> passed = new HashSet<>();

  /** The failed jobs that it has given up, or been given to try. */
  private final SetMultimap<String, String> tried = HashMultimap.create();

  /** Returns whether anything has changed. */
  boolean hear(Inventory inventory) {
    Set<String> before = failing;
    failing = Set.copyOf(inventory.getFailingKindsList());
    boolean changed = !failing.equals(before);
    tests.keySet().retainAll(failing);
    broken.retainAll(failing);
    passed.retainAll(failing);
    tried.keySet().retainAll(failing);
    changed |= hearRehearsals(inventory.getUnprovenKindsMap());
    for (var each : tests.entrySet()) {
      Test test = each.getValue();
      if (test.isComputed
          && inventory.getUnreachableShards() == 0
          && ++test.inventories >= INVENTORIES_TO_PASS) {
        changed |= passed.add(each.getKey());
      }
    }
    changed |=
        tests.values().removeIf(it -> !it.isStarted && ++it.inventories >= INVENTORIES_TO_START);
    return changed;
  }

  private boolean hearRehearsals(Map<String, Long> listed) {
    boolean changed = false;
    for (var each : rehearsals.entrySet()) {
      if (!Objects.equals(listed.get(each.getKey()), unproven.get(each.getKey()))) {
        each.getValue().isAnswered = true;
        changed = true;
      }
      changed |= each.getValue().isAnswered && ++each.getValue().inventories == INVENTORIES_TO_REST;
    }
    unproven = listed;
    rehearsals.keySet().retainAll(listed.keySet());
    changed |= rehearsals.values().removeIf(it -> it.inventories >= INVENTORIES_TO_FORGET);
    return changed;
  }

  boolean isUnproven(String kind) {
    return unproven.containsKey(kind);
  }

  /** The rehearsal that is under way. If there is none, it has one ordered. */
  Rehearsal rehearsal(String kind, String job, Runnable order) {
    Rehearsal last = rehearsals.get(kind);
    if (last != null && !last.hasRested()) {
      return last;
    }
    order.run();
    var next = new Rehearsal(job);
    next.followsFailure = last != null;
    rehearsals.put(kind, next);
    return next;
  }

  void onOrdersLost() {
    rehearsals.clear();
  }

  boolean isSuspected(String kind) {
    Rehearsal last = rehearsals.get(kind);
    return (last != null && (last.isAnswered || last.isLate || last.followsFailure))
        || (failing.contains(kind) && (broken.contains(kind) || !passed.contains(kind)));
  }

  boolean needsTest(String kind) {
    return isSuspected(kind)
        && !broken.contains(kind)
        && !tests.containsKey(kind)
        && (!rehearsals.containsKey(kind) || rehearsals.get(kind).hasRested());
  }

  void beginTest(String kind, String job) {
    tests.put(kind, new Test(job));
  }

  /** Returns whether the job, which is being started, is a test. */
  boolean onStart(String kind, String job) {
    Test test = tests.get(kind);
    if (test == null || !test.job.equals(job)) {
      return false;
    }
    test.isStarted = true;
    test.inventories = 0;
    return true;
  }

  void onComputed(String job) {
    tests.values().forEach(test -> test.isComputed |= test.job.equals(job));
  }

  void onFailed(String job) {
    String kind = kindTestedBy(job);
    if (kind != null) {
      broken.add(kind);
    }
  }

  /** A test that had no verdict yet is void. */
  void onLeft(String job) {
    if (!tests.isEmpty()) {
      tests.remove(kindTestedBy(job));
    }
  }

  private @Nullable String kindTestedBy(String job) {
    for (var each : tests.entrySet()) {
      if (each.getValue().job.equals(job)) {
        return each.getKey();
      }
    }
    return null;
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

package custody.core.workers;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds a job that ends its worker's process. A dead worker's jobs start on trial, some hundreds at
 * a time. If that worker dies too, those that were on trial start one at a time on the next. Any
 * death would take some job's trial with it, so a job is blamed only at its second alone.
 */
final class Trials {
  static final int GROUP_JOBS = 512;

  /**
   * Every trial of a worker that has died unnoticed would seem to have killed it. A lone one begins
   * only just after a report.
   */
  private static final int HEARD_WITHIN_MS = 600;

  /** A worker that sends this many inventories meanwhile has outlived the step. */
  private static final int INVENTORIES = 3;

  private enum Suspicion {
    ONE_OF_ALL,
    ONE_OF_A_GROUP,
    ALONE
  }

  /** One worker's trials. */
  static final class Docket {
    /** How many more inventories end each. */
    private final Map<String, Integer> onTrial = new HashMap<>();

    private final SequencedSet<String> awaitingGroup = new LinkedHashSet<>();
    private final SequencedSet<String> awaitingAlone = new LinkedHashSet<>();
    private boolean alone;
  }

  private final Map<String, Suspicion> suspects = new HashMap<>();

  void suspect(String job) {
    suspects.putIfAbsent(job, Suspicion.ONE_OF_ALL);
  }

  void acquit(String job) {
    suspects.remove(job);
  }

  boolean isSuspect(String job) {
    return suspects.containsKey(job);
  }

  /** Puts a suspect on trial, or else in line for {@link #next}. */
  boolean begin(String job, WorkerLink worker) {
    Docket docket = worker.docket;
    boolean alone = suspects.get(job) != Suspicion.ONE_OF_ALL;
    if (!hasPlace(worker, alone)) {
      (alone ? docket.awaitingAlone : docket.awaitingGroup).add(job);
      return false;
    }
    docket.alone = alone;
    docket.onTrial.put(job, INVENTORIES);
    return true;
  }

  /** A job whose trial may now begin. */
  @Nullable String next(WorkerLink worker) {
    Docket docket = worker.docket;
    boolean alone = docket.awaitingGroup.isEmpty();
    SequencedSet<String> line = alone ? docket.awaitingAlone : docket.awaitingGroup;
    return !line.isEmpty() && hasPlace(worker, alone) ? line.removeFirst() : null;
  }

  void onTried(String job, WorkerLink worker) {
    if (worker.docket.onTrial.remove(job) != null) {
      acquit(job);
    }
  }

  void onInventory(WorkerLink worker) {
    Map<String, Integer> onTrial = worker.docket.onTrial;
    onTrial.replaceAll((_, left) -> left - 1);
    onTrial
        .entrySet()
        .removeIf(trial -> {
          if (trial.getValue() == 0) {
            acquit(trial.getKey());
          }
          return trial.getValue() == 0;
        });
  }

  /** Returns the job that killed it, if that is now known. One that has its stream is not dead. */
  @Nullable String onDropped(WorkerLink worker) {
    Docket docket = worker.docket;
    worker.docket = new Docket();
    String culprit = null;
    for (String job : docket.onTrial.keySet()) {
      if (!docket.alone) {
        suspects.replace(job, Suspicion.ONE_OF_A_GROUP);
      } else if (!worker.isAttached()
          && suspects.replace(job, Suspicion.ALONE) == Suspicion.ALONE) {
        culprit = job;
      }
    }
    return culprit;
  }

  private static boolean hasPlace(WorkerLink worker, boolean alone) {
    Docket docket = worker.docket;
    if (!worker.isReady() || worker.silentMs > (alone ? 0 : HEARD_WITHIN_MS)) {
      return false;
    }
    return alone
        ? docket.onTrial.isEmpty() && docket.awaitingGroup.isEmpty()
        : docket.onTrial.size() < (docket.alone ? 1 : GROUP_JOBS);
  }
}

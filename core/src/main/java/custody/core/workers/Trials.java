package custody.core.workers;

import custody.core.zone.ZoneJobs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a job that ends its worker's process. A dead worker's jobs start on trial, a group at a
 * time. If that worker dies too, those that were on trial start one at a time on the next. Any
 * death would take some job's trial with it, so a job is blamed only at its second alone. That
 * trial waits until its worker has outlived the last one, which may have died of itself.
 *
 * <p>A replay may take minutes, and only its end clears a job. Meanwhile it soon gives up its place
 * to the next, unless one more death would have it blamed. Each lone trial that is so slow gives
 * its place to two, so that many slow jobs do not start one by one. A death with many of them on
 * trial says little, so fewer then go at once.
 */
final class Trials {
  /**
   * A large group starts sooner, but takes long to try one at a time. So a group is this share of
   * the zone's jobs, within limits.
   */
  private static final int GROUPS = 128;

  private static final int LEAST_GROUP_JOBS = 512;
  private static final int MOST_GROUP_JOBS = 4096;

  /**
   * Every trial of a worker that has died unnoticed would seem to have killed it. A lone one begins
   * only just after a report.
   */
  private static final int HEARD_WITHIN_MS = 600;

  /** A trial keeps its place for this many inventories. */
  private static final int INVENTORIES = 3;

  /** A death casts suspicion on no more lone trials than these, since each must then wait alone. */
  private static final int MOST_ACCUSED = 8;

  /** By how much a worker must have outlived another, not to be dying in the same way. */
  private static final int OUTLIVED_BY_MS = 1000;

  private enum Suspicion {
    ONE_OF_ALL,
    ONE_OF_A_GROUP,
    ALONE
  }

  /** One worker's trials. */
  static final class Docket {
    private final Set<String> onTrial = new HashSet<>();

    /** For how many more inventories each of those keeps its place. */
    private final Map<String, Integer> places = new HashMap<>();

    private final SequencedSet<String> awaitingGroup = new LinkedHashSet<>();
    private final SequencedSet<String> awaitingAlone = new LinkedHashSet<>();
    private final SequencedSet<String> awaitingLast = new LinkedHashSet<>();
    private Suspicion latest = Suspicion.ONE_OF_ALL;
    private int lonePlaces = 1;

    private SequencedSet<String> line(Suspicion of) {
      return switch (of) {
        case ONE_OF_ALL -> awaitingGroup;
        case ONE_OF_A_GROUP -> awaitingAlone;
        case ALONE -> awaitingLast;
      };
    }
  }

  private final Map<String, Suspicion> suspects = new HashMap<>();

  private final ZoneJobs jobs;

  /** How long the last worker lasted that died with one job on trial. */
  private long fatalAgeMs;

  /** How many lone trials may overlap. It is unlimited until a worker dies amid many. */
  private int mostOverlapping = Integer.MAX_VALUE;

  Trials(ZoneJobs jobs) {
    this.jobs = jobs;
  }

  void suspect(String job) {
    suspects.putIfAbsent(job, Suspicion.ONE_OF_ALL);
  }

  void acquit(String job) {
    suspects.remove(job);
    mostOverlapping = suspects.isEmpty() ? Integer.MAX_VALUE : mostOverlapping;
  }

  boolean isSuspect(String job) {
    return suspects.containsKey(job);
  }

  /** Puts a suspect on trial, or else in line for {@link #next}. */
  boolean begin(String job, WorkerLink worker) {
    Docket docket = worker.docket;
    Suspicion suspicion = suspicionOf(job);
    if (!hasPlace(worker, suspicion)) {
      docket.line(suspicion).add(job);
      return false;
    }
    docket.latest = suspicion;
    docket.onTrial.add(job);
    docket.places.put(job, suspicion == Suspicion.ALONE ? Integer.MAX_VALUE : INVENTORIES);
    return true;
  }

  /** A job whose trial may now begin. */
  @Nullable String next(WorkerLink worker) {
    for (Suspicion suspicion : Suspicion.values()) {
      SequencedSet<String> line = worker.docket.line(suspicion);
      if (!line.isEmpty() && hasPlace(worker, suspicionOf(line.getFirst()))) {
        return line.removeFirst();
      }
    }
    return null;
  }

  void onTried(String job, WorkerLink worker) {
    if (callOff(job, worker)) {
      acquit(job);
    }
  }

  /** Ends the job's trial, if it has one, with no verdict. */
  boolean callOff(String job, WorkerLink worker) {
    worker.docket.places.remove(job);
    return worker.docket.onTrial.remove(job);
  }

  /** Call it after a worker's list, since Starts may have been lost with a stream. */
  void callOffUnless(WorkerLink worker, Predicate<String> isListed) {
    for (String job : List.copyOf(worker.docket.onTrial)) {
      if (!isListed.test(job)) {
        callOff(job, worker);
      }
    }
  }

  void onInventory(WorkerLink worker) {
    Docket docket = worker.docket;
    docket.places.replaceAll((_, left) -> left - 1);
    int before = docket.places.size();
    docket.places.values().removeIf(left -> left == 0);
    if (docket.latest == Suspicion.ONE_OF_A_GROUP) {
      docket.lonePlaces += before - docket.places.size();
    }
  }

  /** Returns the job that killed it, if that is now known. One that has its stream is not dead. */
  @Nullable String onDropped(WorkerLink worker) {
    Docket docket = worker.docket;
    worker.docket = new Docket();
    String culprit = null;
    long lone =
        docket.onTrial.stream().filter(job -> suspicionOf(job) != Suspicion.ONE_OF_ALL).count();
    if (lone > MOST_ACCUSED && !worker.isAttached()) {
      mostOverlapping = (int) Math.max(MOST_ACCUSED, lone / MOST_ACCUSED);
    }
    for (String job : docket.onTrial) {
      if (suspicionOf(job) == Suspicion.ONE_OF_ALL) {
        suspects.replace(job, Suspicion.ONE_OF_A_GROUP);
      } else if (!worker.isAttached() && lone <= MOST_ACCUSED) {
        fatalAgeMs = worker.ageMs();
        culprit = suspects.replace(job, Suspicion.ALONE) == Suspicion.ALONE ? job : culprit;
      }
    }
    return culprit;
  }

  private Suspicion suspicionOf(String job) {
    return suspects.getOrDefault(job, Suspicion.ONE_OF_ALL);
  }

  private int groupJobs() {
    return Math.clamp(jobs.countHeld() / GROUPS, LEAST_GROUP_JOBS, MOST_GROUP_JOBS);
  }

  private boolean hasPlace(WorkerLink worker, Suspicion suspicion) {
    Docket docket = worker.docket;
    if (!worker.isReady()
        || worker.silentMs > (suspicion == Suspicion.ONE_OF_ALL ? HEARD_WITHIN_MS : 0)) {
      return false;
    }
    return switch (suspicion) {
      case ONE_OF_ALL -> docket.places.size() < (docket.latest == suspicion ? groupJobs() : 1);
      case ONE_OF_A_GROUP ->
          docket.places.size() < (docket.latest == suspicion ? docket.lonePlaces : 1)
              && docket.onTrial.size() < mostOverlapping
              && docket.awaitingGroup.isEmpty();
      case ALONE ->
          docket.onTrial.isEmpty()
              && docket.awaitingGroup.isEmpty()
              && worker.ageMs() >= Math.min(fatalAgeMs + OUTLIVED_BY_MS, WorkerLink.STEADY_MS);
    };
  }
}

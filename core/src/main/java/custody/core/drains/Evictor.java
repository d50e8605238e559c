package custody.core.drains;

import custody.api.DrainInfo;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.RecordType;
import custody.core.log.Command;
import custody.core.moves.Destinations;
import custody.core.peers.Outbox;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.zone.Drains;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Knows which jobs the {@code stay} rule forbids, and starts its eviction again whenever one that
 * was left behind could go. One scan for each rule finds them, but for those that a Takeover or a
 * recovery brings later.
 */
public final class Evictor {
  private static final int FIRST_PAUSE_MS = 1000;
  private static final int LONGEST_PAUSE_MS = 60_000;
  private static final int LOOK_EVERY_MS = 250;
  private static final int JOBS_PER_LOOK = 256;

  private final Term term;
  private final Destinations destinations;
  private final Queue<ZoneJob> unjudged = new ArrayDeque<>();
  private final SequencedSet<String> outOfPlace = new LinkedHashSet<>();
  private String eviction = "";
  private Predicate<Head> forbidden = _ -> false;
  private Function<Head, @Nullable LeftJob> failure = _ -> null;
  private long policyVersion;
  private long lookAtMs = Long.MIN_VALUE;
  private int pauseMs = FIRST_PAUSE_MS;
  private int countAtRestart;
  private int restartsInFlight;

  public Evictor(Term term, Destinations destinations) {
    this.term = term;
    this.destinations = destinations;
  }

  public int countOutOfPlace() {
    return outOfPlace.size();
  }

  public void onChanged(ZoneJob job) {
    if (!isHere(job)) {
      outOfPlace.remove(job.id());
    } else if (!eviction.isEmpty() && mayBeUnjudged(job)) {
      unjudged.add(job);
    }
  }

  /** A Create or an Admit is judged as it is written. A recovery resumes a job by a Reassign. */
  private boolean mayBeUnjudged(ZoneJob job) {
    return job.type() == RecordType.TAKEOVER
        || (job.type() == RecordType.REASSIGN
            && term.state().restoration().recovery().getRosterVersion() > 0);
  }

  /** A sealed job may yet be returned. */
  private static boolean isHere(ZoneJob job) {
    return job.standing() == JobRow.Standing.HELD || job.standing() == JobRow.Standing.SEALED;
  }

  public void tick() {
    ZoneState state = term.state();
    if (policyVersion != state.policy().getVersion()) {
      onNewPolicy(state);
    }
    long turnEndsMs = term.nowMs() + Outbox.TURN_MS;
    while (!unjudged.isEmpty() && term.nowMs() < turnEndsMs) {
      ZoneJob job = unjudged.remove();
      if (isHere(job) && (forbidden.test(job.head()) || failure.apply(job.head()) != null)) {
        outOfPlace.add(job.id());
      }
    }
    if (!outOfPlace.isEmpty() && term.nowMs() >= lookAtMs) {
      lookAtMs = term.nowMs() + LOOK_EVERY_MS;
      if (Drains.hasEnded(state.drains().get(eviction).getInfo()) && anyCouldGo(turnEndsMs)) {
        restart();
      }
    }
  }

  private void onNewPolicy(ZoneState state) {
    policyVersion = state.policy().getVersion();
    DrainInfo drain = state.drains().evictionFor(state.policy());
    String id = drain == null ? "" : drain.getPlan().getId();
    if (id.equals(eviction)) {
      return;
    }
    eviction = id;
    outOfPlace.clear();
    unjudged.clear();
    if (drain != null) {
      forbidden = state.routing().selector(drain.getPlan());
      failure = state.routing().failures(drain.getPlan());
      unjudged.addAll(state.jobs().activeJobs());
    }
  }

  /** Looks at the next few in turn. */
  private boolean anyCouldGo(long turnEndsMs) {
    int left = Math.min(JOBS_PER_LOOK, outOfPlace.size());
    for (; left > 0 && term.nowMs() < turnEndsMs; left--) {
      String job = outOfPlace.removeFirst();
      outOfPlace.add(job);
      if (couldGo(term.state().jobs().find(job))) {
        return true;
      }
    }
    return false;
  }

  /** A job on which the rule fails is out of place too, but is never moved for it. */
  private boolean couldGo(ZoneJob job) {
    return job.standing() == JobRow.Standing.HELD
        && forbidden.test(job.head())
        && term.state().otherZones().stream()
            .anyMatch(
                to -> destinations.objection(job.head(), to, term.state().policy(), 0) == null);
  }

  /** A zone can refuse what its advert allows, and each refusal lengthens the job's chain. */
  private void restart() {
    pauseMs =
        outOfPlace.size() == countAtRestart
            ? Math.min(2 * pauseMs, LONGEST_PAUSE_MS)
            : FIRST_PAUSE_MS;
    countAtRestart = outOfPlace.size();
    lookAtMs = term.nowMs() + pauseMs;
    restart(eviction);
  }

  /** It does nothing unless the eviction has ended, and its rule stands. */
  void restart(String id) {
    restartsInFlight++;
    term.proposals().submit(Command.newBuilder().setRestartEviction(id), _ -> restartsInFlight--);
  }

  /** Whether an eviction that reads as ended may run again before the next command is applied. */
  boolean isRestarting() {
    return restartsInFlight > 0;
  }
}

package custody.core.moves;

import custody.api.Head;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fills runs for one drain to one destination. Call {@link #dispatch} before the turn ends. */
public final class Loading {
  private final Term term;
  private final Moves all;
  private final MoveRoute route;
  private final Cause cause;
  private final List<Run> filling = new ArrayList<>(2);

  // What this turn has found: how many more jobs may go, and how many bytes of jobs like this one.
  private int freeCapacity;
  private long spareBytes;
  private Head cleared = Head.getDefaultInstance();

  public Loading(Term term, Moves all, String to, Cause cause) {
    this.term = term;
    this.all = all;
    this.route = all.route(to);
    this.cause = cause;
  }

  public MoveRoute route() {
    return route;
  }

  /** How much more the destination's workers of the kind can take. */
  public long room(String kind) {
    return all.destinations().room(route.zone(), kind);
  }

  /** The same for kinds that share their room there. */
  public String roomName(String kind) {
    return all.destinations().roomName(route.zone(), kind);
  }

  /** Whether the job may be sealed there, and could pay. Jobs that are alike are judged once. */
  public boolean mayTake(ZoneJob job) {
    if (spareBytes > 0
        && job.kind().equals(cleared.getKind())
        && job.labels().equals(cleared.getLabels())) {
      return true;
    }
    Head head = job.head();
    Destinations zones = all.destinations();
    if (route.isStalled()
        || zones.objectionToDrain(head, route.zone()) != null
        || zones.whyNotYetInDrain(head, route.zone()) != null) {
      return false;
    }
    cleared = head;
    spareBytes = zones.spareBytes(head, route.zone());
    return true;
  }

  /**
   * Returns false if there is no room for the move. A run that has begun is filled whatever the
   * window, or runs would shrink to the gaps that others leave.
   */
  public boolean offer(Move move) {
    if (freeCapacity <= 0 && route.isOpen()) {
      freeCapacity = route.freeCapacity();
    }
    move.measure(term.pool().footprints());
    if (freeCapacity > 0 && route.ahead().suits(move)) {
      boolean isTaken = all.sendAhead(route, cause, move);
      spareBytes -= isTaken ? move.footprint : 0;
      return isTaken;
    }
    Run run = freeCapacity > 0 ? runFor(move) : null;
    if (run == null) {
      return false;
    }
    move.hadFailed = term.pool().isFailing(move.job);
    freeCapacity--;
    spareBytes -= move.footprint;
    route.admit(run, move);
    all.remember(move);
    return true;
  }

  /** Stops the jobs whose states the destination has stored, if they are still fit to go there. */
  public void stopThoseAhead(Predicate<ZoneJob> isFit) {
    route
        .ahead()
        .takeStored(
            cause,
            move ->
                move.job.holds(move.epoch)
                    && move.job.hasRoom()
                    && !all.isLeaving(move.job)
                    && isFit.test(move.job),
            this::offer);
    // Their Seals are short enough to overtake all else, unless small states share their runs.
    dispatch();
  }

  private @Nullable Run runFor(Move move) {
    for (Run run : filling) {
      if (run.hasSmallStates == Traffic.isSmall(move.stateBytes)) {
        if (run.takes(move)) {
          return run;
        }
        filling.remove(run);
        all.start(run);
        break;
      }
    }
    if (route.pace().bottleneck(Traffic.BACKLOG) != null) {
      return null;
    }
    filling.add(new Run(term, route, cause, Traffic.BACKLOG, Traffic.isSmall(move.stateBytes)));
    return filling.getLast();
  }

  public void dispatch() {
    filling.forEach(all::start);
    filling.clear();
    route.ahead().dispatch();
    freeCapacity = 0;
    spareBytes = 0;
  }
}

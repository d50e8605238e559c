package custody.core.drains;

import custody.api.DrainPlan;
import custody.api.Head;
import custody.core.Refused;
import custody.core.moves.Moves;
import custody.core.queries.Work;
import custody.core.rows.DrainRow;
import custody.core.rows.JobRow;
import custody.core.zone.Drains;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** Refuses a plan that selects a job which another drain has yet to move. */
final class Overlap implements Work {
  private final ZoneState state;
  private final Moves moves;
  private final String other;
  private final long horizon;
  private final Predicate<Head> inBoth;
  private final Iterator<ZoneJob> jobs;
  private final Runnable ifNone;

  Overlap(ZoneState state, Moves moves, DrainPlan plan, DrainRow rival, Runnable ifNone) {
    DrainPlan theirs = rival.getInfo().getPlan();
    this.state = state;
    this.moves = moves;
    this.other = theirs.getId();
    this.horizon = rival.getHorizon();
    this.inBoth = state.routing().selector(plan).and(state.routing().selector(theirs));
    this.jobs = List.copyOf(state.jobs().activeJobs()).iterator();
    this.ifNone = ifNone;
  }

  static Refused refusal(String other, String jobs) {
    return Refused.notNow(
        "drain %s is already taking %s; watch it, change its pace, or cancel it first"
            .formatted(other, jobs));
  }

  @Override
  public boolean step() {
    if (!jobs.hasNext() || Drains.hasEnded(state.drains().get(other).getInfo())) {
      ifNone.run();
      return false;
    }
    ZoneJob job = jobs.next();
    if (isHere(job) && job.arrival() < horizon && inBoth.test(job.head())) {
      throw refusal(other, "some of these jobs, such as " + job.id());
    }
    return true;
  }

  private boolean isHere(ZoneJob job) {
    return job.standing() == JobRow.Standing.HELD
        || (job.standing() == JobRow.Standing.SEALED && !moves.isAdmitted(job.head()));
  }
}

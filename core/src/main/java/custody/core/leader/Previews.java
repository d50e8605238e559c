package custody.core.leader;

import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.Policy;
import custody.core.Answer;
import custody.core.rows.JobRow;
import custody.core.zone.Drains;
import custody.core.zone.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Says what a drain would do, before it starts. */
final class Previews {
  private final Term term;
  private final Destinations zones;

  /** Apart, since any site's auditor may ask for a dry run, and must not hold up an operator. */
  private final Scans dryRuns;

  private final Scans counts;

  Previews(Term term, Destinations zones) {
    this.term = term;
    this.zones = zones;
    this.dryRuns = new Scans(term::nowMs);
    this.counts = new Scans(term::nowMs);
  }

  void tick() {
    dryRuns.tick();
    counts.tick();
  }

  /** How many jobs it selects. A drain of the whole zone is counted as it is applied instead. */
  void count(DrainPlan plan, Answer answer, LongConsumer next) {
    if (Drains.takesEverything(plan)) {
      next.accept(0);
      return;
    }
    Predicate<Head> selector = term.state().routing().selector(plan);
    long[] total = {0};
    scan(
        counts,
        job -> total[0] += selector.test(job) ? 1 : 0,
        () -> answer.attempt(() -> next.accept(total[0])));
  }

  /** Where its jobs would go if the zone had that policy, and what blocks the rest. */
  void dryRun(DrainPlan plan, Policy policy, Consumer<DrainPreview.Builder> next) {
    Routing routing = term.state().routing();
    List<String> destinations = routing.destinations(plan);
    Predicate<Head> selector = routing.selector(plan);
    Function<Head, @Nullable LeftJob> failures = routing.failures(plan);
    var preview = DrainPreview.newBuilder();
    scan(
        dryRuns,
        job -> {
          LeftJob failed = failures.apply(job);
          if (failed != null) {
            preview.setRuleFailed(preview.getRuleFailed() + 1);
            if (preview.getRuleFailedJobsCount() < Limits.PAGE_ITEMS) {
              preview.addRuleFailedJobs(failed);
            }
          } else if (selector.test(job)) {
            place(job, destinations, policy, preview.setMatching(preview.getMatching() + 1));
          }
        },
        () -> next.accept(preview));
  }

  private void place(
      Head job, List<String> destinations, Policy policy, DrainPreview.Builder preview) {
    var objections = new ArrayList<String>();
    String emptiest = null;
    long fewest = Long.MAX_VALUE;
    for (String zone : destinations) {
      long count = preview.getDestinationsOrDefault(zone, 0);
      String objection = count < fewest ? zones.objection(job, zone, policy) : null;
      if (objection != null) {
        objections.add(objection);
      } else if (count < fewest) {
        emptiest = zone;
        fewest = count;
      }
    }
    if (emptiest != null) {
      preview.putDestinations(emptiest, fewest + 1);
      if (preview.getMovableJobsCount() < Limits.PAGE_ITEMS) {
        preview.addMovableJobs(job.getJob());
      }
      return;
    }
    String reason = DrainDesk.summarize(objections.stream());
    preview.putBlocked(reason, preview.getBlockedOrDefault(reason, 0) + 1);
    if (preview.getBlockedJobsCount() < Limits.PAGE_ITEMS) {
      preview.addBlockedJobs(LeftJob.newBuilder().setJob(job.getJob()).setReason(reason));
    }
  }

  /** Visits the jobs that are held both now and when their turn comes. */
  private void scan(Scans scans, Consumer<Head> visitor, Runnable onDone) {
    scans.start(
        term.state().jobs().activeIds().toList(),
        job -> {
          JobRow row = term.state().jobs().getActive(job);
          if (row.getStanding() == JobRow.Standing.HELD) {
            visitor.accept(row.getHead());
          }
        },
        onDone);
  }
}

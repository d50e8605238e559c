package custody.core.queries;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.Policy;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.rows.JobRow;
import custody.core.zone.Routing;
import custody.core.zone.Rules;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what a drain would do, before it starts. */
public final class Previews {
  private static final int REASONS_SHOWN = 3;
  private static final int MAX_DESTINATIONS = 1000;

  private record Room(String zone, String name) {}

  /** What a dry run has sent so far. */
  private final class Planned {
    final Policy policy;
    final Map<Room, Long> footprints = new HashMap<>();
    final Map<String, Long> jobs = new HashMap<>();
    final Map<String, Long> newStateBytes = new HashMap<>();

    Planned(Policy policy) {
      this.policy = policy;
    }

    long bytesBefore(Head job, String zone) {
      return footprints.getOrDefault(roomFor(job, zone), 0L);
    }

    @Nullable String objection(Head job, String zone) {
      String objection = leader.objection(job, zone, policy, bytesBefore(job, zone));
      return objection != null
          ? objection
          : leader.lackInReplicas(
              job.getJob(),
              zone,
              jobs.getOrDefault(zone, 0L),
              newStateBytes.getOrDefault(zone, 0L));
    }

    void add(Head job, ZoneJob held, String zone) {
      footprints.merge(roomFor(job, zone), leader.footprint(job.getJob()), Long::sum);
      jobs.merge(zone, 1L, Long::sum);
      long replacedBytes = held.standby().equals(zone) ? held.stateBytes() : 0;
      newStateBytes.merge(zone, leader.stateBytes(held) - replacedBytes, Long::sum);
    }
  }

  private final ZoneState state;
  private final LeaderView leader;

  Previews(ZoneState state, LeaderView leader) {
    this.state = state;
    this.leader = leader;
  }

  /** Throws {@link custody.core.Refused} if no drain could have this plan. */
  public static void check(DrainPlan plan) {
    Inputs.labels(plan.getLabelsMap());
    Inputs.reason(plan.getReason());
    Inputs.atMost("the drain", plan.getToCount(), MAX_DESTINATIONS, "destinations");
    Rules.check("unless", plan.getUnless());
  }

  /** One line for why no destination will take a job. */
  public static String summarize(Stream<String> objections) {
    List<String> reasons = objections.distinct().toList();
    if (reasons.isEmpty()) {
      return "there is no other zone";
    }
    String shown = String.join("; ", reasons.subList(0, Math.min(REASONS_SHOWN, reasons.size())));
    return reasons.size() > REASONS_SHOWN
        ? shown + "; and " + (reasons.size() - REASONS_SHOWN) + " more"
        : shown;
  }

  /** How much of a zone's room a drain has taken. The next job goes where that is least. */
  public static double filled(long sentBytes, long freeBytes) {
    return (double) sentBytes / (1 + sentBytes + freeBytes);
  }

  /** Gives the {@code total} and the {@code total_bytes} of the jobs that it selects. */
  Work count(DrainPlan plan, Consumer<DrainInfo> next) {
    Predicate<Head> selector = state.routing().selector(plan);
    var totals = DrainInfo.newBuilder();
    return scan(
        job -> {
          if (selector.test(job)) {
            int bytes =
                state.format().has(Feature.DRAIN_UNDO)
                    ? leader.stateBytes(state.jobs().find(job.getJob()))
                    : 0;
            totals.setTotal(totals.getTotal() + 1).setTotalBytes(totals.getTotalBytes() + bytes);
          }
        },
        () -> next.accept(totals.build()));
  }

  /** Where its jobs would go if the zone had that policy, and what blocks the rest. */
  Work dryRun(DrainPlan plan, Policy policy, Consumer<DrainPreview.Builder> next) {
    Routing routing = state.routing();
    routing.checkStandbys(plan);
    List<String> destinations = routing.destinations(plan);
    Predicate<Head> selector = routing.selector(plan);
    Function<Head, @Nullable LeftJob> failures = routing.failures(plan);
    var preview = DrainPreview.newBuilder().setStateBytes(0);
    var planned = new Planned(policy);
    return scan(
        job -> {
          LeftJob failed = failures.apply(job);
          if (failed != null) {
            preview.setRuleFailed(preview.getRuleFailed() + 1);
            if (preview.getRuleFailedJobsCount() < Limits.PAGE_ITEMS) {
              preview.addRuleFailedJobs(failed);
            }
          } else if (selector.test(job)) {
            place(
                job,
                plan.getToStandbys(),
                plan.getToStandbys() ? preferStandby(job, destinations, planned) : destinations,
                planned,
                preview.setMatching(preview.getMatching() + 1));
          }
        },
        () -> next.accept(preview));
  }

  /** Only the job's standby, if that is a destination and would take it. */
  private List<String> preferStandby(Head job, List<String> destinations, Planned planned) {
    String standby = state.jobs().find(job.getJob()).standby();
    return destinations.contains(standby) && planned.objection(job, standby) == null
        ? List.of(standby)
        : destinations;
  }

  private void place(
      Head job,
      boolean usesCopies,
      List<String> destinations,
      Planned planned,
      DrainPreview.Builder preview) {
    var objections = new ArrayList<String>();
    String emptiest = null;
    double least = Double.MAX_VALUE;
    for (String zone : destinations) {
      long bytes = planned.bytesBefore(job, zone);
      double filled = filled(bytes, Math.max(0, leader.room(zone, job.getKind()) - bytes));
      String objection = filled < least ? planned.objection(job, zone) : null;
      if (objection != null) {
        objections.add(objection);
      } else if (filled < least) {
        emptiest = zone;
        least = filled;
      }
    }
    if (emptiest != null) {
      preview.putDestinations(emptiest, preview.getDestinationsOrDefault(emptiest, 0) + 1);
      ZoneJob held = state.jobs().find(job.getJob());
      planned.add(job, held, emptiest);
      if (!usesCopies || !held.isCopiedIn(emptiest)) {
        preview.setStateBytes(preview.getStateBytes() + leader.stateBytes(held));
      }
      if (preview.getMovableJobsCount() < Limits.PAGE_ITEMS) {
        preview.addMovableJobs(job.getJob());
      }
      return;
    }
    String reason = summarize(objections.stream());
    preview.putBlocked(reason, preview.getBlockedOrDefault(reason, 0) + 1);
    if (preview.getBlockedJobsCount() < Limits.PAGE_ITEMS) {
      preview.addBlockedJobs(LeftJob.newBuilder().setJob(job.getJob()).setReason(reason));
    }
  }

  private Room roomFor(Head job, String zone) {
    return new Room(zone, leader.roomName(zone, job.getKind()));
  }

  /** Visits the jobs that are held both at its first step and when their turn comes. */
  private Work scan(Consumer<Head> visitor, Runnable onDone) {
    return new Work() {
      private @Nullable Iterator<ZoneJob> jobs;

      @Override
      public boolean step() {
        if (jobs == null) {
          jobs = List.copyOf(state.jobs().activeJobs()).iterator();
        }
        if (!jobs.hasNext()) {
          onDone.run();
          return false;
        }
        ZoneJob job = jobs.next();
        if (job.standing() == JobRow.Standing.HELD) {
          visitor.accept(job.head());
        }
        return true;
      }
    };
  }
}

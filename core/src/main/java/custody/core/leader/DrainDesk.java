package custody.core.leader;

import static java.util.Objects.requireNonNull;

import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainPreview;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.UpdateDrainRequest;
import custody.api.WatchDrainRequest;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.rows.DrainRow;
import custody.core.rows.JobRow;
import custody.core.zone.Drains;
import custody.core.zone.Governance;
import custody.core.zone.Obstacle;
import custody.core.zone.Rules;
import custody.core.zone.ZoneState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers requests about drains, and runs each one that is unfinished. */
final class DrainDesk {
  private static final int FEED_KEPT_MS = 30_000;
  private static final int REASONS_SHOWN = 3;
  private static final int MAX_DESTINATIONS = 1000;

  private final Term term;
  private final Links links;
  private final Sealer sealer;
  private final SinkLinks sink;
  private final Map<String, DrainRun> runs = new TreeMap<>();
  private final Map<String, DrainFeed> feeds = new TreeMap<>();

  DrainDesk(Term term, Links links, Sealer sealer, SinkLinks sink) {
    this.term = term;
    this.links = links;
    this.sealer = sealer;
    this.sink = sink;
  }

  void start(Caller caller, DrainPlan plan, Answer answer) {
    check(plan);
    if (Governance.isEviction(Inputs.name("the drain's id", plan.getId()))) {
      throw Refused.invalid(
          "ids that begin with policy- are kept for a policy's evictions; choose another");
    }
    var drain = term.decide().drain(plan, caller.toString());
    term.commit(
        Command.newBuilder().setStartDrain(drain),
        answer,
        () -> {
          tick();
          return Reply.newBuilder().setStartDrain(info(plan.getId()));
        });
  }

  void update(UpdateDrainRequest request, Answer answer) {
    Inputs.name("the drain's id", request.getId());
    if (request.getState() == DrainInfo.State.FINISHED
        || request.getState() == DrainInfo.State.UNRECOGNIZED) {
      throw Refused.invalid("a drain's state can be set only to RUNNING, PAUSED or CANCELLED");
    }
    term.commit(
        Command.newBuilder().setUpdateDrain(request),
        answer,
        () -> Reply.newBuilder().setUpdateDrain(info(request.getId())));
  }

  void watch(WatchDrainRequest request, Answer answer) {
    String id = Inputs.name("the drain's id", request.getId());
    term.barriers()
        .after(answer, () -> feed(info(id).getPlan().getId()).watch(request.getCursor(), answer));
  }

  /** Where the plan's jobs would go if it ran now, and what blocks the rest. */
  DrainPreview.Builder preview(DrainPlan plan, Policy policy) {
    check(plan);
    ZoneState state = term.state();
    List<String> destinations = state.routing().destinations(plan);
    Predicate<Head> selector = state.routing().selector(plan);
    var preview = DrainPreview.newBuilder();
    var counts = new TreeMap<String, Long>();
    var reasons = new TreeMap<String, Long>();
    state
        .jobs()
        .active()
        .forEach(row -> {
          String job = row.getHead().getJob();
          if (row.getStanding() != JobRow.Standing.HELD || !selector.test(row.getHead())) {
            return;
          }
          preview.setMatching(preview.getMatching() + 1);
          String to =
              destinations.stream()
                  .filter(zone -> objection(row.getHead(), zone, policy) == null)
                  .min(Comparator.comparingLong(zone -> counts.getOrDefault(zone, 0L)))
                  .orElse(null);
          if (to != null) {
            counts.merge(to, 1L, Long::sum);
            if (preview.getMovableJobsCount() < Limits.PAGE_ITEMS) {
              preview.addMovableJobs(job);
            }
            return;
          }
          String reason =
              summarize(
                  destinations.stream()
                      .map(zone -> requireNonNull(objection(row.getHead(), zone, policy))));
          reasons.merge(reason, 1L, Long::sum);
          if (preview.getBlockedJobsCount() < Limits.PAGE_ITEMS) {
            preview.addBlockedJobs(LeftJob.newBuilder().setJob(job).setReason(reason));
          }
        });
    return preview.putAllDestinations(counts).putAllBlocked(reasons);
  }

  private @Nullable String objection(Head job, String zone, Policy policy) {
    Obstacle obstacle = term.state().routing().obstacle(job, zone, policy);
    if (obstacle != null) {
      return obstacle.detail();
    }
    return links.to(zone).neighbour().isSilent() ? zone + " is silent" : null;
  }

  /** One line for why no destination will take a job. */
  static String summarize(Stream<String> objections) {
    List<String> reasons = objections.distinct().toList();
    if (reasons.isEmpty()) {
      return "there is no other zone";
    }
    String shown = String.join("; ", reasons.subList(0, Math.min(REASONS_SHOWN, reasons.size())));
    return reasons.size() > REASONS_SHOWN
        ? shown + "; and " + (reasons.size() - REASONS_SHOWN) + " more"
        : shown;
  }

  private static void check(DrainPlan plan) {
    Inputs.labels(plan.getLabelsMap());
    Inputs.reason(plan.getReason());
    Inputs.atMost("the drain", plan.getToCount(), MAX_DESTINATIONS, "destinations");
    Rules.check("unless", plan.getUnless());
  }

  void tick() {
    for (DrainRow drain : term.state().drains().recent()) {
      String id = drain.getInfo().getPlan().getId();
      if (!Drains.hasEnded(drain.getInfo()) && !runs.containsKey(id)) {
        runs.put(id, new DrainRun(term, links, sealer, sink, feed(id), drain));
      }
    }
    runs.keySet().removeIf(id -> Drains.hasEnded(info(id)));
    feeds
        .entrySet()
        .removeIf(
            feed -> !runs.containsKey(feed.getKey()) && feed.getValue().idleMs() > FEED_KEPT_MS);
  }

  void flush() {
    runs.values().forEach(DrainRun::flush);
    feeds.values().forEach(DrainFeed::flush);
  }

  boolean isRushing() {
    return !runs.isEmpty() && runs.values().stream().anyMatch(DrainRun::isRushing);
  }

  private DrainFeed feed(String id) {
    return feeds.computeIfAbsent(id, _ -> new DrainFeed(term, id));
  }

  private DrainInfo info(String id) {
    return term.state().drains().get(id).getInfo();
  }
}

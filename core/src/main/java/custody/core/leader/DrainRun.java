package custody.core.leader;

import static java.util.Objects.requireNonNull;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainedJob;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.log.LeaveBehind;
import custody.core.log.SealJob;
import custody.core.queries.Previews;
import custody.core.rows.DrainRow;
import custody.core.rows.JobRow;
import custody.core.zone.Confirmations;
import custody.core.zone.Drains;
import custody.core.zone.Obstacle;
import custody.core.zone.Routing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out one drain for one term. All that it knows is rebuilt from the log (R4). */
final class DrainRun {
  private static final int RETRY_MS = 250;

  /** A paced drain that has fallen behind makes up no more than this. */
  private static final int CATCH_UP_MS = 1000;

  /** Below this many jobs, a drain gains nothing by handling them in bulk. */
  private static final int MANY = 1024;

  private static final int RUN = 64;

  /**
   * A destination's Abort. It holds while that zone's advert is the one that the job was sent by.
   */
  private record Refusal(String reason, long advertVersion) {}

  private final Term term;
  private final Links links;
  private final Sealer sealer;
  private final SinkLinks sink;
  private final Outcomes outcomes;
  private final Destinations zones;
  private final DrainFeed feed;
  private final String id;
  private final long horizon;
  private final Predicate<Head> selector;
  private final Function<Head, @Nullable LeftJob> failures;
  private final List<Outlet> outlets;
  private final Deque<String> todo = new ArrayDeque<>();
  private final List<String> later = new ArrayList<>();
  private final Set<String> open = new HashSet<>();
  private final Map<String, String> blocked = new LinkedHashMap<>();
  private final List<LeftJob> ruleFailed = new ArrayList<>();
  private final Map<String, Map<String, Refusal>> refusals = new HashMap<>();
  private int nextOutlet;
  private long taken;
  private double slotMs;
  private long retriedMs;
  private long progressMs;
  private int refreshing;
  private boolean lookedAgain;
  private boolean finishing;
  private boolean finished;

  DrainRun(Term term, Links links, Sealer sealer, SinkLinks sink, DrainFeed feed, DrainRow drain) {
    DrainPlan plan = drain.getInfo().getPlan();
    this.term = term;
    this.links = links;
    this.sealer = sealer;
    this.sink = sink;
    this.outcomes = new Outcomes(term, links);
    this.zones = new Destinations(term, links, sink);
    this.feed = feed;
    this.id = plan.getId();
    this.horizon = drain.getHorizon();
    List<String> destinations = term.state().routing().destinations(plan);
    this.outlets =
        destinations.stream()
            .map(to -> new Outlet(to, destinations.size(), () -> roundTripMs(to)))
            .toList();
    this.slotMs = (double) term.nowMs();
    this.retriedMs = term.nowMs();
    this.progressMs = term.nowMs();
    this.selector = term.state().routing().selector(plan);
    this.failures = term.state().routing().failures(plan);
    term.state().jobs().activeIds().forEach(todo::add);
  }

  void flush() {
    DrainInfo drain = term.state().drains().get(id).getInfo();
    long nowMs = term.nowMs();
    int perMinute = drain.getPlan().getPerMinute();
    if (drain.getState() != DrainInfo.State.RUNNING || finishing) {
      progressMs = nowMs;
      slotMs = (double) nowMs;
      return;
    }
    double gapMs = perMinute == 0 ? 0 : 60_000.0 / Integer.toUnsignedLong(perMinute);
    slotMs = Math.clamp(slotMs, (double) nowMs - (perMinute == 0 ? 0 : CATCH_UP_MS), nowMs + gapMs);
    if (nowMs - retriedMs >= RETRY_MS && todo.isEmpty()) {
      retriedMs = nowMs;
      todo.addAll(later);
      later.clear();
    }
    while (!todo.isEmpty()
        && term.nowMs() < nowMs + Places.TURN_MS
        && dealWith(todo.element(), drain, nowMs, gapMs)) {
      todo.remove();
    }
    if (slotMs > nowMs && !todo.isEmpty()) {
      progressMs = nowMs;
    }
    if (todo.isEmpty() && later.isEmpty() && open.isEmpty() && refreshing == 0) {
      conclude();
    } else if (nowMs - progressMs > term.setting(Setting.DRAIN_PATIENCE_MS)) {
      giveUp();
    }
  }

  /** An eviction that has been restarted needs a new run. */
  boolean isOver() {
    return finished || Drains.hasEnded(term.state().drains().get(id).getInfo());
  }

  /** Whether jobs are leaving by the thousand. */
  boolean isRushing() {
    return open.size() > MANY && term.nowMs() - progressMs < RETRY_MS;
  }

  private boolean takes(JobRow row) {
    boolean inTime =
        row.hasStay()
            ? row.getStay().getArrival() < horizon
            : row.getStanding() == JobRow.Standing.RETIRED;
    return inTime && selector.test(row.getHead());
  }

  /** A job that the drain does not take is named if that is only because its rule failed. */
  private void passOver(JobRow row) {
    if (row.getStanding() == JobRow.Standing.HELD && row.getStay().getArrival() < horizon) {
      Stream.ofNullable(failures.apply(row.getHead())).forEach(ruleFailed::add);
    }
  }

  /** Returns false if the job should stay at the head of the line. */
  private boolean dealWith(String job, DrainInfo drain, long nowMs, double gapMs) {
    JobRow row = term.state().jobs().get(job);
    if (!takes(row)) {
      passOver(row);
      return true;
    }
    if (slotMs > nowMs || !sealer.hasRoomForDrain()) {
      return false;
    }
    Head head = row.getHead();

    switch (row.getStanding()) {
      case SEALED, DEPARTED -> {
        open.add(job);
        long advert = advertVersion(head.getPeer());
        outcomes.await(
            job,
            head.getEpoch(),
            head.getPeer(),
            outcome -> onOutcome(job, head.getPeer(), advert, outcome));
      }
      case DISPUTED -> blocked.put(job, Outcomes.disputed().getDetail());
      case HELD -> {
        if (sealer.pending(job) != null || !Confirmations.hasRoom(row)) {
          later.add(job);
        } else {
          return dispatch(job, row, drain, gapMs);
        }
      }
      case STRANDED -> blocked.put(job, Outcomes.stranded().getDetail());
      case RETIRED -> {
        if (!JobView.hasEnded(term.jobs().get(job))) {
          later.add(job);
        }
      }
      case STRANGER, UNRECOGNIZED -> {}
    }
    return true;
  }

  private boolean dispatch(String job, JobRow row, DrainInfo drain, double gapMs) {
    boolean busy = false;
    boolean silent = false;
    for (int tried = 0; tried < outlets.size(); tried++) {
      Outlet outlet = outlets.get((nextOutlet + tried) % outlets.size());
      if (objection(job, row, outlet) != null) {
        continue;
      }
      if (!zones.couldPay(job, outlet.zone)) {
        silent = true;
        continue;
      }
      if (outlet.hasRoom() && sealer.isOpen(outlet.zone)) {
        nextOutlet = (nextOutlet + tried + (endsRun() ? 1 : 0)) % outlets.size();
        send(job, row, drain, outlet);
        slotMs += gapMs;
        return true;
      }
      silent |= isSilent(outlet);
      busy |= !isSilent(outlet);
    }
    if (busy || (silent && outlets.stream().allMatch(this::isSilent))) {
      return false;
    }
    if (silent) {
      later.add(job);
    } else {
      blocked.put(
          job,
          Previews.summarize(
              outlets.stream().map(outlet -> requireNonNull(objection(job, row, outlet)))));
    }
    return true;
  }

  /**
   * Neighbouring Seals share their proof and their page, so jobs go to each destination in runs.
   * The first jobs go singly, which keeps a small drain even.
   */
  private boolean endsRun() {
    return ++taken < MANY || taken % RUN == 0;
  }

  /** A handoff waits for the destination and the sink at once. */
  private int roundTripMs(String to) {
    return Math.max(links.to(to).neighbour().roundTripMs(), sink.roundTripMs());
  }

  private boolean isSilent(Outlet outlet) {
    return links.to(outlet.zone).neighbour().isSilent();
  }

  private @Nullable String objection(String job, JobRow row, Outlet outlet) {
    Obstacle obstacle = zones.obstacle(row.getHead(), outlet.zone);
    if (obstacle != null) {
      return obstacle.detail();
    }
    Refusal refusal = refusals.getOrDefault(job, Map.of()).get(outlet.zone);
    return refusal != null && refusal.advertVersion() == advertVersion(outlet.zone)
        ? refusal.reason()
        : null;
  }

  private long advertVersion(String zone) {
    return term.state().peers().get(zone).getAdvert().getVersion();
  }

  private void send(String job, JobRow row, DrainInfo drain, Outlet outlet) {
    String to = outlet.zone;
    long epoch = row.getHead().getEpoch();
    long advert = advertVersion(to);
    long startMs = term.nowMs();
    long slotWallMs = term.host().wallMs() - (startMs - (long) slotMs);
    int weight = Outlet.weight(row);
    String reason = drain.getPlan().getReason().isEmpty() ? "drain" : drain.getPlan().getReason();
    var seal =
        SealJob.newBuilder()
            .setJob(job)
            .setEpoch(epoch)
            .setTo(to)
            .setRequestedBy(drain.getRequestedBy())
            .setReason(reason)
            .setRequestId(id)
            .setDrain(id);
    open.add(job);
    outlet.onTaken(weight);
    sealer.begin(
        new Sealer.Move(
            seal,
            startMs + term.setting(Setting.SILENT_AFTER_MS),
            sealed -> {
              if (!sealed) {
                outlet.onUnsealed(weight);
                open.remove(job);
                later.add(job);
                return;
              }
              outcomes.await(
                  job,
                  epoch,
                  to,
                  outcome -> {
                    outlet.onEnded(weight, term.nowMs() - startMs);
                    if (outcome.getOutcome() == Outcome.DONE) {
                      feed.add(
                          DrainedJob.newBuilder()
                              .setJob(job)
                              .setTo(to)
                              .setEpoch(epoch + 1)
                              .setSlotMs(slotWallMs)
                              .setDoneMs(term.host().wallMs())
                              .build());
                    }
                    onOutcome(job, to, advert, outcome);
                  });
            }));
  }

  private void onOutcome(String job, String to, long advert, MoveReply outcome) {
    open.remove(job);
    if (outcome.getOutcome() == Outcome.DONE) {
      progressMs = term.nowMs();
      lookedAgain = false;
    } else if (outcome.getOutcome() != Outcome.RETURNED) {
      blocked.put(job, outcome.getDetail());
    } else {
      if (!outcome.getDetail().equals(Routing.reclaimedMessage(term.state().name()))) {
        refusals
            .computeIfAbsent(job, _ -> new HashMap<>())
            .put(to, new Refusal(outcome.getDetail(), advert));
      }
      later.add(job);
    }
  }

  /** Before a job is left behind, it gets one more look under the destinations' newest adverts. */
  private void conclude() {
    if (blocked.isEmpty() || lookedAgain) {
      finish();
      return;
    }
    lookedAgain = true;
    refreshing = outlets.size();
    outlets.forEach(outlet ->
        links
            .to(outlet.zone)
            .afterRefresh(() -> {
              if (--refreshing == 0) {
                todo.addAll(blocked.keySet());
                blocked.clear();
              }
            }));
  }

  private void giveUp() {
    Stream.of(todo, later, open)
        .flatMap(Collection::stream)
        .forEach(job -> {
          JobRow row = term.jobs().get(job);
          if (!takes(row)) {
            passOver(row);
            return;
          }
          String reason = whyUnfinished(job, row);
          if (reason != null) {
            blocked.put(job, reason);
          }
        });
    finish();
  }

  /** R6: a job has not left while its old epoch could pay. */
  private @Nullable String whyUnfinished(String job, JobRow row) {
    String unfenced =
        JobView.hasEnded(row) ? null : "the sink has not ended its epoch, so it may still pay here";
    return switch (row.getStanding()) {
      case HELD -> whyHeld(job, row);
      case SEALED ->
          links.isAdmitted(row.getHead())
              ? unfenced
              : "sealed to " + row.getHead().getPeer() + ", which has given no verdict";
      case DEPARTED, RETIRED -> unfenced;
      case DISPUTED -> Outcomes.disputed().getDetail();
      case STRANDED -> Outcomes.stranded().getDetail();
      case STRANGER, UNRECOGNIZED -> null;
    };
  }

  private String whyHeld(String job, JobRow row) {
    if (!sink.of(job).isReachable()) {
      return "the sink is not answering";
    }
    return outlets.stream()
        .filter(outlet ->
            !isSilent(outlet)
                && !zones.couldPay(job, outlet.zone)
                && objection(job, row, outlet) == null)
        .map(outlet -> Destinations.unknownToSink(outlet.zone))
        .findFirst()
        .orElse("no destination that may admit it is answering");
  }

  private void finish() {
    finishing = true;
    var batch = LeaveBehind.newBuilder().setDrain(id);
    var left = new ArrayList<>(ruleFailed);
    blocked.forEach(
        (job, reason) -> left.add(LeftJob.newBuilder().setJob(job).setReason(reason).build()));
    left.forEach(job -> {
      if (batch.addJobs(job).getJobsCount() == Limits.PAGE_ITEMS) {
        term.proposals().submit(Command.newBuilder().setLeaveBehind(batch));
        batch.clearJobs();
      }
    });
    term.proposals()
        .submit(Command.newBuilder().setLeaveBehind(batch.setLast(true)), _ -> finished = true);
  }
}

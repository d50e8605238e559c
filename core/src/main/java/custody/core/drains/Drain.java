package custody.core.drains;

import static java.util.Objects.requireNonNull;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.MoveReply;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.log.LeaveBehind;
import custody.core.moves.Cause;
import custody.core.moves.Destinations;
import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.moves.Moves;
import custody.core.moves.Outcomes;
import custody.core.moves.Route;
import custody.core.peers.Outbox;
import custody.core.peers.PeerRoom;
import custody.core.queries.Previews;
import custody.core.rows.DrainRow;
import custody.core.rows.JobRow;
import custody.core.term.JobView;
import custody.core.term.Term;
import custody.core.workers.WorkerPool;
import custody.core.zone.Drains;
import custody.core.zone.Job;
import custody.core.zone.Routing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one drain for one term: it goes through the zone's jobs, and feeds runs with those
 * that it takes. All that it knows is rebuilt from the log (R4).
 */
final class Drain implements Move.Listener {
  private static final int RETRY_MS = 250;

  /** A paced drain that has fallen behind makes up no more than this. */
  private static final int CATCH_UP_MS = 1000;

  private static final int JOBS_BETWEEN_CLOCK_READS = 16;

  /** Of names, while it winds up. The zone's other commands wait behind no more than these. */
  private static final int PAGES_IN_FLIGHT = 2;

  private static final String CANCELLED = "the drain was cancelled";

  private enum Stage {
    MOVING,
    /** It has given up, and goes through the jobs once more to say why each is left. */
    NAMING,
    /** It does the same because it is being cancelled, and then waits for that. */
    WINDING_UP,
    FINISHING,
    FINISHED
  }

  /**
   * A destination's Abort. It holds while that zone's advert is the one that the job was sent by.
   *
   * @param isBrief whether it blames workers that may only have been slow, or have met a bad job
   */
  private record Abort(String reason, long advertVersion, long atMs, boolean isBrief) {}

  private static final int BRIEF_ABORT_MS = 5000;

  private static final int IDLE_STEP_MS = 5000;

  /** However long it had been idle, a new leader gets this long to hear from the other zones. */
  private static final int LEAST_TRY_MS = 10_000;

  private final Term term;
  private final Moves moves;
  private final Destinations zones;
  private final DrainFeed feed;
  private final String id;
  private final long horizon;
  private final Predicate<Job> selector;
  private final Predicate<Job> hasEndedDispute;
  private final Function<Head, @Nullable LeftJob> failures;
  private final Cause cause;
  private final Spread spread = new Spread();
  private final Deque<Job> todo = new ArrayDeque<>();
  private final List<Job> later = new ArrayList<>();
  private final Map<String, String> blocked = new LinkedHashMap<>();
  private final Map<String, LeftJob> ruleFailed = new LinkedHashMap<>();
  private final Map<String, Map<String, Abort>> aborts = new HashMap<>();
  private final Deque<Runnable> awaitingNames = new ArrayDeque<>();
  private Stage stage = Stage.MOVING;
  private int sitesRevision = -1;
  private int underWay;

  /** The next trial's place among the jobs that could be it, and how many this pass has met. */
  private int placeOfTrial;

  private int candidates;
  private int pagesInFlight;
  private double slotMs;
  private long retriedMs;
  private long progressMs;
  private int loggedIdleMs;
  private boolean hasProgressed;
  private int refreshing;
  private boolean lookedAgain;
  private boolean isNew = true;

  Drain(Term term, Moves moves, DrainFeed feed, DrainRow drain, Predicate<Job> hasEndedDispute) {
    DrainPlan plan = drain.getInfo().getPlan();
    this.term = term;
    this.moves = moves;
    this.zones = moves.destinations();
    this.feed = feed;
    this.id = plan.getId();
    this.horizon = drain.getHorizon();
    this.cause = new Cause(drain.getInfo().getRequestedBy(), Drains.reasonOf(plan), id);
    addNewDestinations();
    this.slotMs = (double) term.nowMs();
    this.retriedMs = term.nowMs();
    this.loggedIdleMs = drain.getIdleMs();
    int mostIdleMs = Math.max(0, term.setting(Setting.DRAIN_PATIENCE_MS) - LEAST_TRY_MS);
    this.progressMs = term.nowMs() - Math.min(loggedIdleMs, mostIdleMs);
    Predicate<Head> selects = term.state().routing().selector(plan);
    this.selector = Drains.takesEverything(plan) ? _ -> true : job -> selects.test(job.head());
    this.hasEndedDispute = hasEndedDispute;
    this.failures = term.state().routing().failures(plan);
    todo.addAll(term.state().jobs().activeJobs());
  }

  /** A zone may join the federation while a drain runs. */
  private void addNewDestinations() {
    if (sitesRevision != term.state().trust().revision()) {
      sitesRevision = term.state().trust().revision();
      for (String to : term.state().routing().destinations(info().getPlan())) {
        if (routes().noneMatch(route -> route.zone().equals(to))) {
          spread.add(new Loading(term, moves, to, cause));
        }
      }
    }
  }

  /** An eviction that has been restarted needs a new one of these. */
  boolean isOver() {
    return awaitingNames.isEmpty() && (stage == Stage.FINISHED || Drains.hasEnded(info()));
  }

  /** Moves no more jobs, and goes on once it has logged all but a page of those that it leaves. */
  void windUp(Runnable onNamed) {
    beginWindingUp();
    awaitingNames.add(onNamed);
    flush();
  }

  private void beginWindingUp() {
    if (stage == Stage.MOVING || stage == Stage.NAMING) {
      beginNaming(Stage.WINDING_UP);
    }
  }

  /**
   * Whether an earlier wind-up has logged names, and no request is under way to end the drain. It
   * says so once at most.
   */
  boolean findsAbandonedNames() {
    boolean mayHave = isNew && stage == Stage.MOVING && !isOver() && info().getLeft() > 0;
    isNew = false;
    return mayHave
        && term.state().drains().hasLeft(id, job -> job.getReason().startsWith(CANCELLED));
  }

  /** It takes long only if the drain has not wound up. */
  void logLeftJobs() {
    beginWindingUp();
    if (stage == Stage.WINDING_UP) {
      while (!todo.isEmpty()) {
        takeTurn(term.nowMs(), this::name);
      }
      stage = Stage.FINISHING;
      submitLeftJobs(false);
    }
  }

  /** Call it when a request that wound it up has its answer. */
  void close() {
    if (stage == Stage.WINDING_UP && awaitingNames.isEmpty()) {
      stage = Stage.FINISHED;
    }
  }

  boolean isPacing() {
    return info().getState() == DrainInfo.State.RUNNING && info().getPlan().getPerMinute() != 0;
  }

  private DrainInfo info() {
    return term.state().drains().get(id).getInfo();
  }

  void flush() {
    DrainInfo drain = info();
    long nowMs = term.nowMs();
    if (!awaitingNames.isEmpty()) {
      takeTurn(nowMs, this::name);
      while (hasPagesToLog() && pagesInFlight < PAGES_IN_FLIGHT) {
        pagesInFlight++;
        term.proposals()
            .submit(Command.newBuilder().setLeaveBehind(takePage()), _ -> pagesInFlight--);
      }
      while (todo.isEmpty() && !hasPagesToLog() && !awaitingNames.isEmpty()) {
        awaitingNames.remove().run();
      }
    } else if (drain.getState() != DrainInfo.State.RUNNING) {
      progressMs = nowMs;
      slotMs = (double) nowMs;
      logIdleness(nowMs);
    } else if (stage == Stage.MOVING) {
      move(drain.getPlan().getPerMinute(), nowMs);
    } else if (stage == Stage.NAMING) {
      takeTurn(nowMs, this::name);
      if (todo.isEmpty()) {
        finish();
      }
    }
  }

  private boolean hasPagesToLog() {
    return stage == Stage.WINDING_UP && hasMoreThanAPage();
  }

  private boolean hasMoreThanAPage() {
    return ruleFailed.size() + blocked.size() > Limits.PAGE_ITEMS;
  }

  private void beginNaming(Stage why) {
    stage = why;
    todo.clear();
    term.state().jobs().activeJobs().stream()
        .filter(job -> !blocked.containsKey(job.id()))
        .forEach(todo::add);
  }

  private void move(int perMinute, long nowMs) {
    double gapMs = perMinute == 0 ? 0 : 60_000.0 / Integer.toUnsignedLong(perMinute);
    slotMs = Math.clamp(slotMs, (double) nowMs - (perMinute == 0 ? 0 : CATCH_UP_MS), nowMs + gapMs);
    addNewDestinations();
    if (nowMs - retriedMs >= RETRY_MS && todo.isEmpty()) {
      retriedMs = nowMs;
      placeOfTrial = candidates == 0 ? placeOfTrial : placeOfTrial % candidates;
      candidates = 0;
      todo.addAll(later);
      later.clear();
    }
    takeTurn(nowMs, job -> slotMs <= nowMs && dealWith(job, gapMs));
    spread.all().forEach(Loading::dispatch);
    if (hasProgressed || (slotMs > nowMs && !todo.isEmpty())) {
      hasProgressed = false;
      progressMs = nowMs;
    }
    if (todo.isEmpty() && later.isEmpty() && underWay == 0 && refreshing == 0) {
      conclude();
    } else if (nowMs - progressMs > term.setting(Setting.DRAIN_PATIENCE_MS)) {
      beginNaming(Stage.NAMING);
    } else {
      logIdleness(nowMs);
    }
  }

  /** So that an election does not renew its patience. */
  private void logIdleness(long nowMs) {
    int idleMs = Math.toIntExact((nowMs - progressMs) / IDLE_STEP_MS * IDLE_STEP_MS);
    if (idleMs != loggedIdleMs && term.state().format().has(6)) {
      loggedIdleMs = idleMs;
      var idle = LeaveBehind.newBuilder().setDrain(id).setIdleMs(idleMs);
      term.proposals().submit(Command.newBuilder().setLeaveBehind(idle));
    }
  }

  /** Gives the action each job that the drain takes, until it returns false or the turn is over. */
  private void takeTurn(long startMs, Predicate<Job> action) {
    String labels = "";
    for (int seen = 0; !todo.isEmpty(); seen++) {
      Job job = todo.element();
      // New labels may need every destination's rules evaluated.
      boolean mayBeCostly = !job.labels().equals(labels);
      labels = job.labels();
      if ((mayBeCostly || seen % JOBS_BETWEEN_CLOCK_READS == 0)
          && term.nowMs() >= startMs + Outbox.TURN_MS) {
        term.host().askForTurn();
        return;
      }
      if (!takes(job)) {
        passOver(job);
      } else if (!action.test(job)) {
        return;
      }
      todo.remove();
    }
  }

  private boolean takes(Job job) {
    boolean inTime =
        job.hasStay() ? job.arrival() < horizon : job.standing() == JobRow.Standing.RETIRED;
    return inTime && (job.isOwedTo(id) || !hasEndedDispute.test(job)) && selector.test(job);
  }

  /** A job that the drain does not take is named if that is only because its rule failed. */
  private void passOver(Job job) {
    if (job.isOwedTo(id)) {
      // It has been sent back since, and the drain's own move of it is not over.
      if (stage == Stage.MOVING) {
        later.add(job);
      } else {
        blocked.put(job.id(), "it has come back, and the drain's move of it has not settled");
      }
    } else if (job.standing() == JobRow.Standing.HELD && job.arrival() < horizon) {
      Stream.ofNullable(failures.apply(job.head()))
          .forEach(left -> ruleFailed.put(left.getJob(), left));
    }
  }

  /** Returns false if the job should stay at the head of the line. */
  private boolean dealWith(Job job, double gapMs) {
    switch (job.standing()) {
      case SEALED, DEPARTED -> {
        underWay++;
        moves.follow(job.id(), job.epoch(), job.head().getPeer(), this);
      }
      case HELD -> {
        if (!moves.isLeaving(job) && job.hasRoom()) {
          return dispatch(job, gapMs);
        }
        later.add(job);
      }
      case RETIRED -> {
        if (!JobView.hasEnded(term.jobs().row(job))) {
          later.add(job);
        }
      }
      case DISPUTED -> blocked.put(job.id(), Outcomes.disputed().getDetail());
      case STRANDED -> blocked.put(job.id(), Outcomes.stranded().getDetail());
      case STRANGER, UNRECOGNIZED -> {}
    }
    return true;
  }

  private boolean dispatch(Job job, double gapMs) {
    var move = new Move(job, id, (long) slotMs, Long.MAX_VALUE, this);
    boolean isSent =
        spread.offer(move, todo.size(), to -> mayGo(job, to) && !isSuspect(job, to.route()));
    if (isSent || offerOnTrial(move)) {
      underWay++;
      // Waiting for a slot renews the drain's patience, so a try that may go on failing takes none.
      boolean isRepeat =
          aborts.getOrDefault(job.id(), Map.of()).values().stream().anyMatch(Abort::isBrief);
      slotMs += isSent && !isRepeat ? gapMs : 0;
      return true;
    }
    if (isOnlyFull(job)) {
      return false;
    }
    if (routes().allMatch(to -> objection(job, to.zone()) != null)) {
      blocked.put(
          job.id(),
          Previews.summarize(routes().map(to -> requireNonNull(objection(job, to.zone())))));
      return true;
    }
    if (routes().allMatch(Drain::isSilent)) {
      return false;
    }
    later.add(job);
    return true;
  }

  /**
   * If this job runs where its kind has failed, the suspicion ends and the rest follow. Bad jobs
   * are often neighbours, so each next one is taken from anywhere in the line.
   */
  private boolean offerOnTrial(Move move) {
    Job job = move.job();
    for (Loading to : spread.all()) {
      PeerRoom room = to.route().neighbour().room();
      if (isSuspect(job, to.route())
          && room.wantsTest(job.kind())
          && !isOnlyFull(job)
          && candidates++ >= placeOfTrial
          && spread.offer(move, todo.size(), it -> it.equals(to) && mayGo(job, it))) {
        room.onTestSent(job.kind());
        int random = term.host().randomBytes(Integer.BYTES).asReadOnlyByteBuffer().getInt();
        placeOfTrial = Math.floorMod(random, todo.size() + later.size());
        candidates = 0;
        return true;
      }
    }
    return false;
  }

  private boolean isSuspect(Job job, Route to) {
    return zones.suspicion(job, to.zone(), 0) != null;
  }

  /** Whether it waits only for room, as the first job of most turns does. */
  private boolean isOnlyFull(Job job) {
    for (Loading to : spread.all()) {
      if (!isSilent(to.route()) && mayGo(job, to) && !isSuspect(job, to.route())) {
        return true;
      }
    }
    return false;
  }

  private boolean mayGo(Job job, Loading to) {
    Abort abort = aborted(job, to.route().zone());
    return to.mayTake(job)
        && (abort == null || (abort.isBrief() && term.nowMs() - abort.atMs() >= BRIEF_ABORT_MS));
  }

  private Stream<Route> routes() {
    return spread.all().stream().map(Loading::route);
  }

  private static boolean isSilent(Route route) {
    return route.neighbour().isSilent();
  }

  private @Nullable String objection(Job job, String to) {
    String objection = zones.objectionToDrain(job.head(), to);
    Abort abort = aborted(job, to);
    return objection != null || abort == null || abort.isBrief() ? objection : abort.reason();
  }

  private @Nullable Abort aborted(Job job, String to) {
    Abort abort = aborts.getOrDefault(job.id(), Map.of()).get(to);
    return abort != null && abort.advertVersion() == moves.route(to).neighbour().advertVersion()
        ? abort
        : null;
  }

  @Override
  public void onDone(Move move) {
    underWay--;
    hasProgressed = true;
    lookedAgain = false;
    feed.onDone(move);
  }

  @Override
  public void onEnd(Move move, @Nullable MoveReply outcome) {
    if (outcome != null && outcome.getOutcome() == MoveReply.Outcome.DONE) {
      onDone(move);
      return;
    }
    underWay--;
    if (outcome == null) {
      later.add(move.job());
    } else if (outcome.getOutcome() != MoveReply.Outcome.RETURNED) {
      blocked.put(move.job().id(), outcome.getDetail());
    } else {
      if (!outcome.getDetail().equals(Routing.reclaimedMessage(term.state().name()))) {
        boolean isBrief =
            outcome
                .getDetail()
                .equals(WorkerPool.unsoundMessage(move.run().to(), move.job().kind()));
        aborts
            .computeIfAbsent(move.job().id(), _ -> new HashMap<>())
            .put(
                move.run().to(),
                new Abort(outcome.getDetail(), move.run().advertVersion(), term.nowMs(), isBrief));
      }
      later.add(move.job());
    }
  }

  /** Before a job is left behind, it gets one more look under the destinations' newest adverts. */
  private void conclude() {
    if (blocked.isEmpty() || lookedAgain) {
      finish();
      return;
    }
    lookedAgain = true;
    refreshing = spread.all().size();
    routes().forEach(route -> route.neighbour().afterRefresh(this::onRefreshed));
  }

  private void onRefreshed() {
    if (--refreshing == 0) {
      blocked.keySet().stream().map(term.state().jobs()::find).forEach(todo::add);
      blocked.clear();
      // Room is not in an advert, and the destinations have just said how much they have.
      aborts
          .values()
          .forEach(byZone ->
              byZone
                  .entrySet()
                  .removeIf(
                      it -> it.getValue().reason().equals(WorkerPool.fullMessage(it.getKey()))));
    }
  }

  private boolean name(Job job) {
    String reason = whyUnfinished(job);
    if (reason != null) {
      blocked.put(job.id(), reason);
    }
    return true;
  }

  /** R6: a job has not left while its old epoch could pay. */
  private @Nullable String whyUnfinished(Job job) {
    String unfenced =
        JobView.hasEnded(term.jobs().row(job))
            ? null
            : "the sink has not ended its epoch, so it may still pay here";
    return switch (job.standing()) {
      case HELD -> whyHeld(job);
      case SEALED -> moves.isAdmitted(job.head()) ? unfenced : whySealed(job.head().getPeer());
      case DEPARTED, RETIRED -> unfenced;
      case DISPUTED -> Outcomes.disputed().getDetail();
      case STRANDED -> Outcomes.stranded().getDetail();
      case STRANGER, UNRECOGNIZED -> null;
    };
  }

  private String whySealed(String to) {
    return stage == Stage.WINDING_UP
        ? CANCELLED + " while it was sealed to " + to
        : "sealed to " + to + ", which has given no verdict";
  }

  private String whyHeld(Job job) {
    if (stage == Stage.WINDING_UP) {
      return CANCELLED;
    } else if (!zones.sink().of(job.id()).isReachable()) {
      return "the sink is not answering";
    } else if (moves.isLeaving(job)) {
      return "another move of it is waiting; abort that, or see its transfer";
    }
    return routes()
        .filter(to -> !isSilent(to) && objection(job, to.zone()) == null)
        .flatMap(to -> Stream.ofNullable(whyNotYet(job, to.zone())))
        .findFirst()
        .orElse("no destination that may admit it is answering");
  }

  private @Nullable String whyNotYet(Job job, String to) {
    String objection = zones.objection(job.head(), to, term.state().policy(), 0);
    if (objection != null) {
      return objection;
    }
    Abort abort = aborted(job, to);
    return abort != null ? abort.reason() : zones.suspicion(job, to, 0);
  }

  /** Whether something else has moved or retired the job since it was noted. */
  private boolean hasGone(Job job) {
    return job.standing() != JobRow.Standing.HELD && whyUnfinished(job) == null;
  }

  private void finish() {
    stage = Stage.FINISHING;
    submitLeftJobs(true);
  }

  private void submitLeftJobs(boolean finishes) {
    while (hasMoreThanAPage()) {
      term.proposals().submit(Command.newBuilder().setLeaveBehind(takePage()));
    }
    term.proposals()
        .submit(
            Command.newBuilder().setLeaveBehind(takePage().setLast(finishes)),
            _ -> stage = Stage.FINISHED);
  }

  /** Forgets the names that it returns. */
  private LeaveBehind.Builder takePage() {
    var left = new ArrayList<LeftJob>();
    fill(left, ruleFailed.values().iterator(), job -> job);
    fill(
        left,
        blocked.entrySet().iterator(),
        job -> LeftJob.newBuilder().setJob(job.getKey()).setReason(job.getValue()).build());
    left.removeIf(job -> hasGone(term.state().jobs().find(job.getJob())));
    return LeaveBehind.newBuilder().setDrain(id).addAllJobs(left);
  }

  private static <T> void fill(List<LeftJob> page, Iterator<T> from, Function<T, LeftJob> asLeft) {
    while (page.size() < Limits.PAGE_ITEMS && from.hasNext()) {
      page.add(asLeft.apply(from.next()));
      from.remove();
    }
  }
}

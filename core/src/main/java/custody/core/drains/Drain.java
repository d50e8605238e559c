package custody.core.drains;

import static com.google.common.base.Verify.verify;

import custody.api.AbortCause;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainProgress.Limit;
import custody.api.Head;
import custody.api.LeftJob;
import custody.api.MoveReply;
import custody.core.Feature;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.log.LeaveBehind;
import custody.core.moves.Cause;
import custody.core.moves.Move;
import custody.core.moves.Moves;
import custody.core.moves.Outcomes;
import custody.core.moves.Traffic;
import custody.core.peers.Outbox;
import custody.core.rows.DrainRow;
import custody.core.rows.JobRow;
import custody.core.term.JobView;
import custody.core.term.Term;
import custody.core.zone.Drains;
import custody.core.zone.Restoration;
import custody.core.zone.ZoneJob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  /**
   * A rare kind's canary holds up no other kind, and a common one's costs no pass over all jobs.
   */
  private static final int MOST_PUT_OFF_FOR_CANARIES = 4096;

  /** A later leader finds the names of a lost cancel by this text, so do not reword it. */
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

  private static final int IDLE_STEP_MS = 5000;

  /** However long it had been idle, a new leader gets this long to hear from the other zones. */
  private static final int LEAST_TRY_MS = 10_000;

  private final Term term;
  private final Moves moves;
  private final Canaries canaries;
  private final DrainDestinations destinations;
  private final LeftJobs left;
  private final DrainFeed feed;
  private final String id;
  private final long horizon;
  private final Predicate<ZoneJob> selector;
  private final Predicate<ZoneJob> hasEndedDispute;
  private final Function<Head, @Nullable LeftJob> failures;
  private final Cause cause;
  private final DrainQueue todo = new DrainQueue(job -> Traffic.of(job.stateBytes()));
  private final DueSoon dueSoon = new DueSoon();
  private final MissedAhead missedAhead = new MissedAhead();
  private final DrainMeter meter = new DrainMeter();
  private final List<ZoneJob> later = new ArrayList<>();
  private final Deque<Runnable> awaitingNames = new ArrayDeque<>();
  private Stage stage = Stage.MOVING;
  private int underWay;
  private double slotMs;
  private long retriedMs;
  private long progressMs;
  private int loggedIdleMs;
  private boolean hasProgressed;
  private boolean lookedAgain;
  private boolean isNew = true;

  /** Selected jobs that the zone had begun to take over, until the sink has judged that. */
  private final Set<String> beingTakenOver = new LinkedHashSet<>();

  Drain(
      Term term,
      Moves moves,
      DrainFeed feed,
      Canaries canaries,
      DrainRow drain,
      Predicate<ZoneJob> hasEndedDispute) {
    DrainPlan plan = drain.getInfo().getPlan();
    this.term = term;
    this.moves = moves;
    this.feed = feed;
    this.id = plan.getId();
    this.horizon = drain.getHorizon();
    this.cause = new Cause(drain.getInfo().getRequestedBy(), Drains.reasonOf(plan), id);
    this.canaries = canaries;
    this.destinations = new DrainDestinations(term, moves, cause, canaries);
    this.left = new LeftJobs(term, id, this::hasGone);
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
    term.state().takeovers().batches().stream()
        .flatMap(batch -> batch.getJobsList().stream())
        .filter(takeover -> takeover.getLeaf() < horizon && selects.test(takeover.getHead()))
        .map(takeover -> takeover.getHead().getJob())
        .forEach(beingTakenOver::add);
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
      left.logAll(/* endsDrain= */ false, () -> stage = Stage.FINISHED);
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

  void tick() {
    meter.observe(info(), limits(), term.nowMs());
  }

  private List<Limit> limits() {
    ZoneJob next = underWay == 0 && !later.isEmpty() ? later.getFirst() : null;
    if (next != null
        && next.standing() == JobRow.Standing.HELD
        && destinations.isKeptByWorkers(next)) {
      return List.of(Limit.WORKERS);
    }
    return isPacing() && slotMs > term.nowMs() - CATCH_UP_MS / 2.0
        ? List.of(Limit.PACE)
        : destinations.answering().flatMap(to -> Stream.ofNullable(to.drainLimit())).toList();
  }

  DrainInfo withProgress(DrainInfo described) {
    return meter.describe(described, term.nowMs());
  }

  void flush() {
    DrainInfo drain = info();
    long nowMs = term.nowMs();
    if (!awaitingNames.isEmpty()) {
      takeTurn(nowMs, this::name);
      if (stage == Stage.WINDING_UP) {
        left.logSomePages();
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
    return stage == Stage.WINDING_UP && left.fillMoreThanAPage();
  }

  private void beginNaming(Stage why) {
    stage = why;
    todo.clear();
    beingTakenOver.stream()
        .filter(term.state().takeovers()::isPending)
        .forEach(
            job -> left.add(job, "the sink has yet to say whether this zone has taken it over"));
    term.state().jobs().activeJobs().stream()
        .filter(job -> !left.isBlocked(job.id()))
        .forEach(todo::add);
  }

  /** It waits for the moves under way, since one may be of such a job's earlier stay. */
  private void addJudgedTakeovers() {
    if (underWay == 0) {
      List<String> judged =
          beingTakenOver.stream().filter(job -> !term.state().takeovers().isPending(job)).toList();
      judged.forEach(beingTakenOver::remove);
      judged.stream()
          .map(term.state().jobs()::find)
          .filter(job -> job.standing() == JobRow.Standing.HELD)
          .forEach(todo::add);
    }
  }

  private void move(int perMinute, long nowMs) {
    double gapMs = perMinute == 0 ? 0 : 60_000.0 / Integer.toUnsignedLong(perMinute);
    slotMs = Math.clamp(slotMs, (double) nowMs - (perMinute == 0 ? 0 : CATCH_UP_MS), nowMs + gapMs);
    destinations.addNew();
    canaries.forgetProved();
    if (nowMs - retriedMs >= RETRY_MS && todo.isEmpty()) {
      retriedMs = nowMs;
      todo.addAll(later);
      later.clear();
      addJudgedTakeovers();
    }
    destinations.stopThoseAhead();
    missedAhead.takeDue(nowMs, todo.isEmpty(), todo::addFirst);
    dueSoon.takeDue(nowMs, todo::addFirst);
    takeTurn(nowMs, job -> (slotMs <= nowMs || dueSoon.wasPutOff(job)) && dealWith(job, gapMs));
    destinations.dispatch();
    if (hasProgressed || (slotMs > nowMs && !todo.isEmpty())) {
      hasProgressed = false;
      progressMs = nowMs;
    }
    if (todo.isEmpty()
        && later.isEmpty()
        && dueSoon.isEmpty()
        && missedAhead.isEmpty()
        && beingTakenOver.isEmpty()
        && underWay == 0
        && !canaries.arePending()
        && !destinations.isRefreshing()) {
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
    if (idleMs != loggedIdleMs && term.state().format().has(Feature.DRAIN_IDLENESS)) {
      loggedIdleMs = idleMs;
      var idle = LeaveBehind.newBuilder().setDrain(id).setIdleMs(idleMs);
      term.proposals().submit(Command.newBuilder().setLeaveBehind(idle));
    }
  }

  /** Gives the action each job that the drain takes, until it returns false or the turn is over. */
  private void takeTurn(long startMs, Predicate<ZoneJob> action) {
    String labels = "";
    for (int seen = 0; !todo.isEmpty(); seen++) {
      ZoneJob job = todo.element();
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

  private boolean takes(ZoneJob job) {
    boolean inTime =
        job.hasStay()
            ? job.arrival() < horizon
            : job.standing() == JobRow.Standing.RETIRED
                || job.standing() == JobRow.Standing.LOST
                || job.standing() == JobRow.Standing.SEALED;
    return inTime && (!hasEndedDispute.test(job) || job.isOwedTo(id)) && selector.test(job);
  }

  /** A job that the drain does not take is named if that is only because its rule failed. */
  private void passOver(ZoneJob job) {
    if (job.isOwedTo(id)) {
      // It has been sent back since, and the drain's own move of it is not over.
      if (stage == Stage.MOVING) {
        later.add(job);
      } else {
        left.add(job.id(), "it has come back, and the drain's move of it has not settled");
      }
    } else if (job.standing() == JobRow.Standing.HELD && job.arrival() < horizon) {
      Stream.ofNullable(failures.apply(job.head())).forEach(left::addForFailedRule);
    }
  }

  /** Returns false if the job should stay at the head of the line. */
  private boolean dealWith(ZoneJob job, double gapMs) {
    switch (job.standing()) {
      case SEALED, DEPARTED -> {
        underWay++;
        moves.follow(job.id(), job.epoch(), job.head().getPeer(), this);
      }
      case HELD -> {
        if (!moves.isLeaving(job) && job.hasRoom() && !term.jobs().isRetiring(job.id())) {
          return dispatch(job, gapMs);
        }
        later.add(job);
      }
      case RETIRED -> {
        if (!JobView.hasEnded(term.jobs().row(job))) {
          later.add(job);
        }
      }
      case DISPUTED -> left.add(job.id(), Outcomes.disputed().getDetail());
      case STRANDED -> left.add(job.id(), Outcomes.stranded().getDetail());
      case LOST -> left.add(job.id(), Restoration.STATE_LOST);
      case STRANGER, TAKEN_OVER, UNRECOGNIZED -> {}
    }
    return true;
  }

  private boolean dispatch(ZoneJob job, double gapMs) {
    boolean hasHadSlot = dueSoon.wasPutOff(job);
    var move = new Move(job, id, hasHadSlot ? term.nowMs() : (long) slotMs, Long.MAX_VALUE, this);
    if (dueSoon.mayBePutOff(job)) {
      move.allowDecline();
    }
    // Under a pace no job waits for the link, and its move would only end a round trip later.
    move.allowAhead(gapMs == 0 && missedAhead.mayTryAgain(job));
    if (destinations.offer(move, todo.size())) {
      underWay++;
      slotMs += hasHadSlot ? 0 : gapMs;
      return true;
    }
    if (destinations.awaitsCanary(job)) {
      return later.size() < MOST_PUT_OFF_FOR_CANARIES && later.add(job);
    } else if (destinations.isFitAnywhere(job)) {
      return false;
    }
    String objections = destinations.objectionsOfAll(job);
    if (objections != null) {
      left.add(job.id(), objections);
      return true;
    }
    if (destinations.answering().findAny().isEmpty()) {
      return false;
    }
    later.add(job);
    return true;
  }

  @Override
  public void onDone(Move move) {
    underWay--;
    canaries.onEnded(move, /* wasJudged= */ true);
    hasProgressed = true;
    lookedAgain = false;
    dueSoon.forget(move.job());
    missedAhead.forget(move.job());
    feed.onDone(move);
  }

  @Override
  public void onEnd(Move move, @Nullable MoveReply outcome) {
    if (outcome != null && outcome.getOutcome() == MoveReply.Outcome.DONE) {
      onDone(move);
      return;
    }
    underWay--;
    canaries.onEnded(
        move, outcome != null && move.abortCause() != AbortCause.ABORT_CAUSE_RECLAIMED);
    if (move.wasDeclined()) {
      dueSoon.add(move.job(), term.nowMs());
    } else if (move.hasMissedAhead()) {
      missedAhead.add(move.job(), term.nowMs());
    } else if (outcome == null) {
      later.add(move.job());
    } else if (outcome.getOutcome() != MoveReply.Outcome.RETURNED) {
      left.add(move.job().id(), outcome.getDetail());
    } else {
      destinations.onReturned(move, outcome.getDetail());
      later.add(move.job());
    }
  }

  /** Before a job is left behind, it gets one more look under the destinations' newest adverts. */
  private void conclude() {
    if (left.countBlocked() == 0 || lookedAgain) {
      finish();
      return;
    }
    lookedAgain = true;
    destinations.refresh(
        () -> left.takeBlocked().stream().map(term.state().jobs()::find).forEach(todo::add));
  }

  private boolean name(ZoneJob job) {
    String reason = whyUnfinished(job);
    if (reason != null) {
      left.add(job.id(), reason);
    }
    return true;
  }

  /** R6: a job has not left while its old epoch could pay. */
  private @Nullable String whyUnfinished(ZoneJob job) {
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
      case LOST -> Restoration.STATE_LOST;
      case STRANGER, TAKEN_OVER, UNRECOGNIZED -> null;
    };
  }

  private String whySealed(String to) {
    return stage == Stage.WINDING_UP
        ? CANCELLED + " while it was sealed to " + to
        : "sealed to " + to + ", which has given no verdict";
  }

  private String whyHeld(ZoneJob job) {
    if (stage == Stage.WINDING_UP) {
      return CANCELLED;
    } else if (!moves.destinations().sink().of(job.id()).isReachable()) {
      return "the sink is not answering";
    } else if (moves.isLeaving(job)) {
      return "another move of it is waiting; abort that, or see its transfer";
    } else if (term.jobs().isRetiring(job.id())) {
      return "it is being retired; `custody job show` says what that waits for";
    }
    return destinations.whyNoneTakes(job);
  }

  /** Whether something else has moved or retired the job since it was noted. */
  private boolean hasGone(ZoneJob job) {
    return job.standing() != JobRow.Standing.HELD && whyUnfinished(job) == null;
  }

  private void finish() {
    stage = Stage.FINISHING;
    left.logAll(/* endsDrain= */ true, () -> stage = Stage.FINISHED);
  }

  void checkInvariants() {
    verify(underWay >= 0, "no move of a drain ends twice");
    verify(
        awaitingNames.isEmpty() || (stage != Stage.MOVING && stage != Stage.NAMING),
        "a drain that is being cancelled does not go on");
    if (stage == Stage.MOVING && Drains.takesEverything(info().getPlan()) && !isOver()) {
      long toMove =
          term.state().jobs().activeJobs().stream()
              .filter(job -> job.standing() == JobRow.Standing.HELD && takes(job))
              .count();
      int inLine = todo.size() + later.size() + dueSoon.size() + missedAhead.size();
      verify(
          toMove <= inLine + beingTakenOver.size() + underWay + left.countBlocked(),
          "each job that a drain has yet to move is in line, under way or named");
    }
    canaries.checkInvariants();
  }
}

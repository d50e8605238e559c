package custody.core.moves;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import custody.api.AbortReply;
import custody.api.AbortRequest;
import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.TransferInfo;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.OpenCalls;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.RefuseMove;
import custody.core.peers.Neighbour;
import custody.core.rows.JobRow;
import custody.core.term.Term;
import custody.core.zone.Obstacle;
import custody.core.zone.Restoration;
import custody.core.zone.ZoneJob;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers requests to move a job. A retry joins its first attempt, or gets its outcome (R4). */
public final class MoveRequests {
  private static final int DEFAULT_PATIENCE_MS = 120_000;
  private static final int MAX_OPEN = 250_000;
  private static final String CALLED_OFF = "an operator aborted the move; the job has not moved";
  private static final String RERUN_REFUSED =
      "the same move was refused meanwhile, under another request id; the job has not moved";

  private record Identity(String job, long epoch, String to, String requestId, String reason) {
    static final Comparator<Identity> ORDER =
        Comparator.comparing(Identity::job)
            .thenComparingLong(Identity::epoch)
            .thenComparing(Identity::to)
            .thenComparing(Identity::requestId)
            .thenComparing(Identity::reason);

    static Identity of(MoveRequest move, long epoch) {
      return new Identity(
          move.getJob(), epoch, move.getTo(), move.getRequestId(), move.getReason());
    }

    /** What two runs of one command have in common, since each draws its own id. */
    Identity withoutId() {
      return new Identity(job, epoch, to, "", reason);
    }

    /** Comes before every move of the job. */
    static Identity before(String job) {
      return new Identity(job, 0, "", "", "");
    }

    MoveRequest request() {
      return MoveRequest.newBuilder()
          .setJob(job)
          .setEpoch(epoch)
          .setTo(to)
          .setRequestId(requestId)
          .setReason(reason)
          .build();
    }
  }

  /**
   * Open calls that differ only in their ids. One may be the late copy of a command's first run, so
   * once any is refused the others must not go ahead.
   */
  private static final class Reruns {
    /** How many open calls share this. */
    int open;

    boolean isRefused;
  }

  /** A request and its copies. */
  private final class Call implements Move.Listener {
    final Identity identity;
    final Caller caller;
    final long askedMs = term.nowMs();
    final OpenCalls.Callers answers;
    final Reruns reruns;
    long deadlineMs;

    /** Its place in a run, from when it has one. */
    @Nullable Move move;

    /** Whether it waits for the destination to say if its policy or its closure still stands. */
    boolean refreshing;

    /** Whether it has no place in a line, and is about to be decided. */
    boolean displaced;

    /** Whether its refusal is on its way through the log. */
    boolean refused;

    Call(Identity identity, Caller caller, long patienceMs, Answer answer) {
      this.answers = openCalls.new Callers(answer);
      this.identity = identity;
      this.caller = caller;
      this.deadlineMs = askedMs + patienceMs;
      this.reruns = rerunsOfMoves.computeIfAbsent(identity.withoutId(), _ -> new Reruns());
      reruns.open++;
    }

    /** The first copy may have been held up, and a repeat then has less patience left. */
    void limitPatience(long patienceMs) {
      deadlineMs = Math.min(deadlineMs, term.nowMs() + patienceMs);
      if (move != null) {
        move.deadlineMs = deadlineMs;
      }
    }

    boolean isWaiting() {
      return !refused
          && (refreshing || displaced || (move != null && move.run().phase() == Run.Phase.WAITING));
    }

    boolean isBeingSealed() {
      return move != null
          && move.transfer == null
          && move.run().phase() != Run.Phase.WAITING
          && !move.run().isSealed();
    }

    @Override
    public boolean hasExpired() {
      return answers.haveExpired();
    }

    @Override
    public void onEnd(Move ended, @Nullable MoveReply outcome) {
      move = null;
      if (outcome != null && outcome.getOutcome() == Outcome.DISPUTED) {
        // The true branch may yet come here, and the job's row would then give a repeat another.
        log(this, outcome, /* ifRoom= */ false);
      } else if (outcome != null) {
        answerOnceLogged(
            this,
            ended.run().isTimed()
                ? outcome.toBuilder().setTimes(Handoffs.times(ended)).build()
                : outcome);
      } else if (!refused) {
        onUnsealed(this, ended);
      }
    }
  }

  private final Term term;
  private final Moves moves;
  private final Destinations destinations;
  private final Outcomes outcomes;
  private final OpenCalls openCalls;
  private final SpareRoom spareRoom;
  private final NavigableMap<Identity, Call> open = new TreeMap<>(Identity.ORDER);
  private final Map<Identity, Reruns> rerunsOfMoves = new HashMap<>();

  /** By destination, the calls that wait outside its line, for its advert or for the rules. */
  private final Multiset<String> aside = HashMultiset.create();

  public MoveRequests(Term term, Moves moves, OpenCalls openCalls) {
    this.openCalls = openCalls;
    this.term = term;
    this.moves = moves;
    this.destinations = moves.destinations();
    this.outcomes = new Outcomes(term);
    this.spareRoom = new SpareRoom(term);
  }

  public void move(Caller caller, MoveRequest request, Answer answer) {
    Inputs.name("the job's id", request.getJob());
    Inputs.name("the request id", request.getRequestId());
    Inputs.reason(request.getReason());
    if (request.getEpoch() < 1) {
      throw Refused.invalid("a move must name the epoch to move; take it from GetJob");
    }
    if (term.state().trust().isZone(request.getTo())) {
      accept(caller, request, answer);
    } else {
      // This refusal is not logged, and the zone may join before another copy is judged.
      openCalls.joinOrStart(
          "an unknown zone",
          Request.newBuilder().setMove(request).build(),
          answer,
          toAll -> term.barriers().after(toAll, () -> acceptIfKnown(caller, request, toAll)));
    }
  }

  private void acceptIfKnown(Caller caller, MoveRequest request, Answer answer) {
    term.state().routing().checkZone(request.getTo());
    accept(caller, request, answer);
  }

  /** Ends the job's move if it is waiting, and otherwise asks its destination for it back. */
  public void abort(AbortRequest request, Answer answer) {
    if (term.proposals().isBacklogged()) {
      throw Refused.overloaded("commands are waiting");
    }
    String job = Inputs.name("the job's id", request.getJob());
    ZoneJob found = term.state().jobs().find(job);
    if (request.getEpoch() == 0 || found.holdsOrSeals(request.getEpoch())) {
      abort(job, 0, /* endedOne= */ false, answer);
    } else {
      var none = Reply.newBuilder().setAbort(AbortReply.getDefaultInstance());
      term.barriers().after(answer, () -> answer.send(none));
    }
  }

  /**
   * A move that is being stopped or sealed may yet get no Seal, so the answer waits to see. It
   * waits too until the log has the refusal of a move that it called off.
   *
   * @param caughtEpoch the epoch of such a move, or 0
   * @param endedOne whether an earlier look has called off a move that was waiting
   */
  private void abort(String job, long caughtEpoch, boolean endedOne, Answer answer) {
    term.proposals()
        .submit(
            Command.newBuilder().setReclaim(job),
            _ -> {
              List<Call> waiting = calls(job).filter(Call::isWaiting).toList();
              waiting.forEach(this::callOff);
              boolean ended = endedOne || !waiting.isEmpty();
              ZoneJob found = term.state().jobs().find(job);
              boolean reclaiming = moves.reclaim(found);
              if (moves.isLeaving(found)) {
                abort(job, found.epoch(), ended, answer);
              } else if (calls(job).anyMatch(call -> call.refused)) {
                abort(job, caughtEpoch, ended, answer);
              } else {
                boolean calledOff = ended || found.holds(caughtEpoch);
                answer.send(
                    Reply.newBuilder()
                        .setAbort(
                            AbortReply.newBuilder()
                                .setCalledOff(calledOff)
                                .setReclaiming(reclaiming)));
              }
            });
  }

  private void callOff(Call call) {
    Move move = call.move;
    refuse(call, calledOff(call));
    if (move != null) {
      move.run().route.waiting().drop(move);
    }
  }

  private MoveReply calledOff(Call call) {
    ZoneJob job = term.state().jobs().find(call.identity.job());
    return here(job, Outcome.GAVE_UP, CALLED_OFF);
  }

  /**
   * Visits the waiting moves among a page of the open requests, in order of job. Returns the job to
   * go on after, or "" at the end.
   */
  public String pageWaiting(String after, int limit, Consumer<TransferInfo> visitor) {
    String last = "";
    for (Call call : open.tailMap(Identity.before(after + '\0')).values()) {
      if (limit-- <= 0 && !call.identity.job().equals(last)) {
        return last;
      }
      last = call.identity.job();
      if (call.isWaiting() || call.isBeingSealed() || awaitsOnlySink(call.identity)) {
        visitor.accept(describe(call));
      }
    }
    return "";
  }

  /** Its verdict has closed its transfer, but its answer needs the sink's word too (R6). */
  private boolean awaitsOnlySink(Identity move) {
    return hasSealed(move) && term.state().transfers().get(move.job(), move.epoch()) == null;
  }

  private TransferInfo describe(Call call) {
    boolean unsealed = !awaitsOnlySink(call.identity);
    return TransferInfo.newBuilder()
        .setJob(call.identity.job())
        .setEpoch(call.identity.epoch())
        .setTo(call.identity.to())
        .setAgeMs(term.nowMs() - call.askedMs)
        .setReason(call.identity.reason())
        .setUnsealed(unsealed)
        .setWaitingFor(unsealed ? waitingFor(call) : "the sink")
        .build();
  }

  private String waitingFor(Call call) {
    if (call.isBeingSealed()) {
      return "its worker's state, and this zone's log";
    } else if (call.move != null) {
      return call.move.run().route.waiting().reason(call.move.job);
    } else if (term.pool().overdueArrivals().holdUp(call.identity.job(), call.deadlineMs)) {
      return "the job to pay an overdue step, or to store its state";
    }
    return call.refreshing
        ? call.identity.to() + " to say whether it still refuses the job"
        : "its turn to be judged";
  }

  /** The epoch with which a repeat of the request would hear its first outcome here, or 0. */
  public long firstEpochOf(MoveRequest request) {
    String job = request.getJob();
    long newest = term.state().jobs().find(job).epoch();
    long refused = term.state().refusedMoves().firstEpochOf(request, newest);
    return refused != 0
        ? refused
        : calls(job)
            .map(call -> call.identity)
            .filter(move -> move.equals(Identity.of(request, move.epoch())))
            .mapToLong(Identity::epoch)
            .findFirst()
            .orElse(0);
  }

  private Stream<Call> calls(String job) {
    return open.tailMap(Identity.before(job)).values().stream()
        .takeWhile(call -> call.identity.job().equals(job));
  }

  private void accept(Caller caller, MoveRequest request, Answer answer) {
    var identity = Identity.of(request, request.getEpoch());
    Call first = open.get(identity);
    if (first != null) {
      first.answers.join(request.getSerializedSize(), answer);
      first.limitPatience(patienceMsOf(request));
      return;
    }
    MoveReply refusal = term.state().refusedMoves().find(request);
    if (refusal != null) {
      answer.send(Reply.newBuilder().setMove(refusal));
      return;
    }
    Answer counted = answer;
    try {
      if (isOverloaded(identity)) {
        throw Refused.overloaded("moves are waiting");
      }
      counted = openCalls.count("to " + identity.to(), request.getSerializedSize(), answer);
    } catch (Refused overloaded) {
      // A move that may be sealed already is never told that it changed nothing.
      if (!hasSealed(identity)) {
        throw overloaded;
      }
    }
    var call = new Call(identity, caller, patienceMsOf(request), counted);
    open.put(identity, call);
    decide(call, /* hasFreshAdvert= */ false);
  }

  private static long patienceMsOf(MoveRequest request) {
    return request.getPatienceMs() == 0
        ? DEFAULT_PATIENCE_MS
        : Integer.toUnsignedLong(request.getPatienceMs());
  }

  private boolean isOverloaded(Identity move) {
    return moves.isFull(move.job(), move.to(), aside.count(move.to()))
        || open.size() >= MAX_OPEN
        || term.proposals().isBacklogged();
  }

  /** Looks in memory first, since a refusal must cost far less than a move. */
  private boolean hasSealed(Identity move) {
    if (term.state().jobs().find(move.job()).holds(move.epoch())) {
      return false;
    }
    CustodyRecord end = outcomes.endOf(move.job(), move.epoch());
    return end != null && isSealOf(move, end);
  }

  /** The true branch may have come here since, at the same epoch. */
  private boolean hasRefusedSeal(Identity move, ZoneJob job) {
    return Iterables.any(
        job.refusedLeaves(), leaf -> isSealOf(move, term.state().archive().record(leaf)));
  }

  private static boolean isSealOf(Identity move, CustodyRecord record) {
    return record.getType() == RecordType.SEAL
        && record.getEpoch() == move.epoch()
        && record.getRequestId().equals(move.requestId())
        && record.getPeer().equals(move.to())
        && record.getReason().equals(move.reason());
  }

  private void decide(Call call, boolean hasFreshAdvert) {
    if (call.refused) {
      return;
    }
    call.displaced = false;
    Identity move = call.identity;
    ZoneJob job = term.state().jobs().find(move.job());
    if (hasSealed(move)) {
      moves.follow(move.job(), move.epoch(), move.to(), call);
    } else if (term.state().restoration().isRestored()) {
      // Z2: no outcome would be safe to give, since the zone may have forgotten the first.
      answer(call, term.state().restoration().refusal().reply());
    } else if (hasRefusedSeal(move, job)) {
      refuse(call, Outcomes.disputed());
    } else if (job.holds(move.epoch())) {
      decideHeld(call, job, hasFreshAdvert);
    } else if (job.standing() == JobRow.Standing.RETIRED) {
      awaitRetirement(call, job);
    } else {
      refuse(call, whyNotHeld(job, move.epoch()));
    }
  }

  private void decideHeld(Call call, ZoneJob job, boolean hasFreshAdvert) {
    Identity move = call.identity;
    if (term.ruleTime().isUp()) {
      call.displaced = true;
      aside.add(move.to());
      term.ruleTime()
          .later(() -> {
            aside.remove(move.to());
            decide(call, hasFreshAdvert);
          });
      return;
    }
    Obstacle obstacle = term.ruleTime().spend(() -> destinations.obstacle(job.head(), move.to()));
    if (moves.isLeaving(job)) {
      refuse(call, here(job, Outcome.IN_ANOTHER_MOVE, "another move of the job is under way"));
    } else if (obstacle != null && obstacle.byAdvert() && !hasFreshAdvert) {
      refreshAdvert(call);
    } else if (move.to().equals(term.state().name()) && outcomes.isArriving(job)) {
      awaitArrival(call);
    } else if (obstacle != null) {
      refuse(call, here(job, obstacle.outcome(), obstacle.detail()));
    } else if (term.nowMs() >= call.deadlineMs) {
      refuse(call, gaveUp(move, job));
    } else if (call.reruns.isRefused) {
      refuse(call, here(job, Outcome.IN_ANOTHER_MOVE, RERUN_REFUSED));
    } else if (call.hasExpired()) {
      // That is no outcome, so it is not logged, and a repeat may yet move the job.
      answer(call, Refused.expired().reply());
    } else if (term.pool().overdueArrivals().holdUp(move.job(), call.deadlineMs)) {
      awaitPayment(call, hasFreshAdvert);
    } else {
      call.move = new Move(job, move.requestId(), call.askedMs, call.deadlineMs, call);
      moves.request(move.to(), new Cause(call.caller.toString(), move.reason(), ""), call.move);
    }
  }

  private void awaitPayment(Call call, boolean hasFreshAdvert) {
    call.displaced = true;
    term.pool()
        .overdueArrivals()
        .afterPayment(call.identity.job(), () -> decide(call, hasFreshAdvert));
  }

  /** Running out of patience is noted at once, since a drain may take the job the next moment. */
  private void onUnsealed(Call call, Move move) {
    ZoneJob job = move.job;
    if (job.holds(move.epoch) && (move.reclaiming || term.nowMs() >= call.deadlineMs)) {
      refuse(call, move.reclaiming ? calledOff(call) : gaveUp(call.identity, job));
    } else {
      // Not at once, since its line is being looked over.
      call.displaced = true;
      term.barriers().after(() -> decide(call, /* hasFreshAdvert= */ false));
    }
  }

  private MoveReply gaveUp(Identity move, ZoneJob job) {
    String awaited = moves.route(move.to()).waiting().reason(job);
    return here(job, Outcome.GAVE_UP, "it was waiting for " + awaited + "; the job has not moved");
  }

  /** The destination may have reopened or changed its policy, so only its own word refuses. */
  private void refreshAdvert(Call call) {
    Neighbour neighbour = moves.route(call.identity.to()).neighbour();
    long askedMs = term.nowMs();
    call.refreshing = true;
    aside.add(call.identity.to());
    neighbour.afterRefresh(() ->
        term.barriers()
            .after(() -> {
              call.refreshing = false;
              aside.remove(call.identity.to());
              boolean isFresh = neighbour.isFreshSince(askedMs);
              ZoneJob job = term.state().jobs().find(call.identity.job());
              if (isFresh || term.nowMs() < call.deadlineMs || !job.holds(call.identity.epoch())) {
                decide(call, isFresh);
              } else {
                refuse(
                    call,
                    here(
                        job,
                        Outcome.GAVE_UP,
                        neighbour.zone() + " is silent; the job has not moved"));
              }
            }));
  }

  private MoveReply whyNotHeld(ZoneJob job, long epoch) {
    Head head = job.head();
    var elsewhere = MoveReply.newBuilder().setZone(head.getPeer()).setEpoch(head.getEpoch() + 1);
    var atOtherEpoch = here(job, Outcome.EPOCH_NOT_HELD, "the job is at epoch " + head.getEpoch());
    return switch (job.standing()) {
      case HELD -> atOtherEpoch;
      case SEALED ->
          moves.isAdmitted(head)
              ? elsewhere.setOutcome(Outcome.EPOCH_NOT_HELD).build()
              : here(
                  job,
                  epoch == head.getEpoch() ? Outcome.IN_ANOTHER_MOVE : Outcome.EPOCH_NOT_HELD,
                  "the job is sealed to " + head.getPeer());
      case DEPARTED -> elsewhere.setOutcome(Outcome.EPOCH_NOT_HELD).build();
      // A later copy of a request for an earlier epoch may have had its outcome elsewhere.
      case DISPUTED -> epoch < head.getEpoch() ? atOtherEpoch : Outcomes.disputed();
      case STRANDED -> epoch < head.getEpoch() ? atOtherEpoch : Outcomes.stranded();
      case LOST -> here(job, Outcome.FORBIDDEN, Restoration.STATE_LOST);
      case STRANGER, RETIRED, TAKEN_OVER, UNRECOGNIZED ->
          MoveReply.newBuilder().setOutcome(Outcome.EPOCH_NOT_HELD).build();
    };
  }

  private MoveReply here(ZoneJob job, Outcome outcome, String detail) {
    return MoveReply.newBuilder()
        .setOutcome(outcome)
        .setZone(term.state().name())
        .setEpoch(job.epoch())
        .setDetail(detail)
        .build();
  }

  /** R6: "already there" is as good as "done" to one who repeats a move under a new id. */
  private void awaitArrival(Call call) {
    String job = call.identity.job();
    term.jobs()
        .watch(
            job,
            () -> {
              boolean over = !outcomes.isArriving(term.state().jobs().find(job));
              if (over) {
                decide(call, /* hasFreshAdvert= */ false);
              }
              return over;
            });
  }

  private void awaitRetirement(Call call, ZoneJob job) {
    term.jobs()
        .awaitEnd(
            call.identity.job(),
            ended -> {
              if (ended.getStanding() == JobRow.Standing.RETIRED) {
                answerOnceLogged(call, here(job, Outcome.RETIRED, ""));
              } else {
                refuse(call, whyNotHeld(term.state().jobs().find(job.id()), call.identity.epoch()));
              }
            });
  }

  /**
   * Copies of the request join it until the log has the refusal, and then find it there. A deposed
   * leader, which might refuse a move that its successor has sealed, can log nothing.
   */
  private void refuse(Call call, MoveReply refusal) {
    if (!call.refused) {
      call.refused = true;
      call.reruns.isRefused |= refusal.getOutcome() != Outcome.IN_ANOTHER_MOVE;
      // An operator has been told that the move is off, so no repeat of it may ever go ahead.
      log(call, refusal, /* ifRoom= */ !refusal.getDetail().equals(CALLED_OFF));
    }
  }

  private void log(Call call, MoveReply refusal, boolean ifRoom) {
    var command = RefuseMove.newBuilder().setRequest(call.identity.request()).setReply(refusal);
    term.proposals()
        .submit(
            Command.newBuilder().setRefuseMove(command.setIfRoom(ifRoom)),
            applied -> {
              if (applied.refusal() == null) {
                answer(call, refusal);
              } else if (ifRoom && spareRoom.take()) {
                log(call, refusal, /* ifRoom= */ false);
              } else {
                answer(call, applied.refusal().reply());
              }
            });
  }

  /** Reads go by the log, so they must not lag behind the word that the job has gone or ended. */
  private void answerOnceLogged(Call call, MoveReply outcome) {
    Identity move = call.identity;
    term.logged()
        .after(() -> {
          boolean isUnsettled = term.state().transfers().get(move.job(), move.epoch()) != null;
          if (outcome.getOutcome() == Outcome.DONE && isUnsettled) {
            moves.follow(move.job(), move.epoch(), move.to(), call);
          } else {
            answer(call, outcome);
          }
        });
  }

  private void answer(Call call, MoveReply reply) {
    answer(call, Reply.newBuilder().setMove(reply));
  }

  private void answer(Call call, Reply.Builder reply) {
    if (open.remove(call.identity, call)) {
      // Once a refusal has been heard, a new try may follow, and the server doubts late copies.
      if (--call.reruns.open == 0 || (call.refused && call.reruns.isRefused)) {
        rerunsOfMoves.remove(call.identity.withoutId(), call.reruns);
      }
      call.answers.answer(reply);
    }
  }

  public void checkInvariants() {
    verify(moves.countAdmitted() <= open.size(), "only open calls count towards overload");
    Multiset<Reruns> sharing = HashMultiset.create();
    open.values().forEach(call -> sharing.add(call.reruns));
    for (Reruns reruns : rerunsOfMoves.values()) {
      verify(
          reruns.open > 0 && reruns.open == sharing.count(reruns), "reruns count their open calls");
    }
  }
}

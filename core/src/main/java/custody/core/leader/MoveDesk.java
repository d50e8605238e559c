package custody.core.leader;

import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.SealJob;
import custody.core.rows.JobRow;
import custody.core.zone.Confirmations;
import custody.core.zone.Obstacle;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Answers requests to move a job. A retry joins its first attempt, or gets its outcome (R4). */
final class MoveDesk {
  private static final int DEFAULT_PATIENCE_MS = 120_000;
  private static final int MAX_OPEN = 250_000;
  private static final int MAX_COPIES = 1000;

  private record Identity(String job, long epoch, String to, String requestId, String reason) {}

  /** How current this leader's knowledge is. Only a refusal needs it to be. */
  private enum Checked {
    NOTHING,
    LEADERSHIP,
    ADVERT_TOO
  }

  private record Call(
      Identity identity,
      Caller caller,
      long askedMs,
      long deadlineMs,
      SequencedSet<Answer> answers) {}

  private final Term term;
  private final Links links;
  private final Sealer sealer;
  private final Destinations destinations;
  private final Outcomes outcomes;
  private final Admission admission;
  private final Latencies latencies;
  private final Map<Identity, Call> open = new HashMap<>();

  MoveDesk(Term term, Links links, SinkLinks sink, Sealer sealer, Latencies latencies) {
    this.term = term;
    this.links = links;
    this.sealer = sealer;
    this.destinations = new Destinations(term, links, sink);
    this.outcomes = new Outcomes(term, links);
    this.admission =
        new Admission(
            term::nowMs,
            to -> sink.isReachable() ? links.to(to).neighbour().silenceMs() : Long.MAX_VALUE);
    this.latencies = latencies;
  }

  void move(Caller caller, MoveRequest request, Answer answer) {
    Inputs.name("the job's id", request.getJob());
    Inputs.name("the request id", request.getRequestId());
    Inputs.reason(request.getReason());
    if (request.getEpoch() < 1) {
      throw Refused.invalid("a move must name the epoch to move; take it from GetJob");
    }
    if (term.state().trust().isZone(request.getTo())) {
      accept(caller, request, answer);
    } else {
      term.barriers()
          .after(
              answer,
              () -> {
                term.state().routing().checkZone(request.getTo());
                accept(caller, request, answer);
              });
    }
  }

  void tick() {
    admission.tick();
  }

  private void accept(Caller caller, MoveRequest request, Answer answer) {
    var identity =
        new Identity(
            request.getJob(),
            request.getEpoch(),
            request.getTo(),
            request.getRequestId(),
            request.getReason());
    Call first = open.get(identity);
    if (first != null) {
      // The newest is refused, since the first did change something.
      if (first.answers().size() >= MAX_COPIES) {
        throw Refused.overloaded("copies of this move are waiting for its outcome, and it goes on");
      }
      first.answers().add(answer);
      return;
    }
    // A move that may be sealed already is never told that it changed nothing.
    if (isOverloaded(identity.to()) && !hasEnded(identity)) {
      throw Refused.overloaded("moves are waiting");
    }
    long patienceMs =
        request.getPatienceMs() == 0
            ? DEFAULT_PATIENCE_MS
            : Integer.toUnsignedLong(request.getPatienceMs());
    var call =
        new Call(identity, caller, term.nowMs(), term.nowMs() + patienceMs, new LinkedHashSet<>(2));
    call.answers().add(answer);
    open.put(identity, call);
    decide(call, Checked.NOTHING);
  }

  private boolean isOverloaded(String to) {
    return admission.refuses(to)
        || sealer.isFull()
        || open.size() >= MAX_OPEN
        || term.proposals().isBacklogged();
  }

  /** Looks in memory first, since a refusal must cost far less than a move. */
  private boolean hasEnded(Identity move) {
    return !JobView.holds(term.state().jobs().get(move.job()), move.epoch())
        && outcomes.endOf(move.job(), move.epoch()) != null;
  }

  private void decide(Call call, Checked checked) {
    Identity move = call.identity();
    JobRow row = term.state().jobs().get(move.job());
    if (JobView.holds(row, move.epoch())) {
      decideHeld(call, row, checked);
      return;
    }
    CustodyRecord end = outcomes.endOf(move.job(), move.epoch());
    if (end != null
        && end.getType() == RecordType.SEAL
        && end.getRequestId().equals(move.requestId())
        && end.getPeer().equals(move.to())
        && end.getReason().equals(move.reason())) {
      awaitOutcome(call, () -> {});
    } else if (row.getStanding() == JobRow.Standing.RETIRED) {
      awaitRetirement(call);
    } else {
      MoveReply refusal = whyNotHeld(row);
      // If another record ended the epoch, no later leader can say otherwise.
      boolean isFinal = end != null && refusal.getOutcome() == Outcome.EPOCH_NOT_HELD;
      refuse(call, isFinal ? Checked.LEADERSHIP : checked, refusal);
    }
  }

  private void decideHeld(Call call, JobRow row, Checked checked) {
    Identity move = call.identity();
    Obstacle obstacle = destinations.obstacle(row.getHead(), move.to());
    if (sealer.pending(move.job()) != null) {
      refuse(
          call,
          checked,
          here(row, Outcome.IN_ANOTHER_MOVE, "another move of the job is under way"));
    } else if (obstacle != null && obstacle.byAdvert() && checked != Checked.ADVERT_TOO) {
      refreshAdvert(call, row, checked);
    } else if (obstacle != null) {
      refuse(call, checked, here(row, obstacle.outcome(), obstacle.detail()));
    } else if (term.nowMs() >= call.deadlineMs()) {
      refuse(call, checked, gaveUp(call, row));
    } else {
      var seal =
          SealJob.newBuilder()
              .setJob(move.job())
              .setEpoch(move.epoch())
              .setTo(move.to())
              .setRequestedBy(call.caller().toString())
              .setReason(move.reason())
              .setRequestId(move.requestId());
      Admission.Ticket ticket = admission.take(move.to());
      sealer.begin(
          new Sealer.Move(
              seal,
              call.deadlineMs(),
              sealed -> {
                if (sealed) {
                  awaitOutcome(call, ticket::end);
                } else {
                  ticket.end();
                  onUnsealed(call);
                }
              }));
    }
  }

  /** Running out of patience is noted at once, since a drain may take the job the next moment. */
  private void onUnsealed(Call call) {
    Identity move = call.identity();
    JobRow row = term.state().jobs().get(move.job());
    if (term.nowMs() >= call.deadlineMs() && JobView.holds(row, move.epoch())) {
      MoveReply refusal = gaveUp(call, row);
      term.barriers().after(() -> answer(call, refusal));
    } else {
      afterBarrier(call, Checked.LEADERSHIP);
    }
  }

  private MoveReply gaveUp(Call call, JobRow row) {
    String to = call.identity().to();
    String cause = to + " is silent or has too many unsettled transfers";
    if (!Confirmations.hasRoom(row)) {
      cause = "the sink has not confirmed the job's last records";
    } else if (!links.to(to).neighbour().isSilent()
        && !destinations.couldPay(call.identity().job(), to)) {
      cause = Destinations.unknownToSink(to);
    }
    return here(row, Outcome.GAVE_UP, cause + "; the job has not moved");
  }

  /** The destination may have reopened or changed its policy, so only its own word refuses. */
  private void refreshAdvert(Call call, JobRow row, Checked checked) {
    Link link = links.to(call.identity().to());
    long askedMs = term.nowMs();
    if (askedMs >= call.deadlineMs() && checked != Checked.NOTHING) {
      answer(call, here(row, Outcome.GAVE_UP, link.zone() + " is silent; the job has not moved"));
    } else {
      link.afterRefresh(() ->
          afterBarrier(
              call,
              link.neighbour().isFreshSince(askedMs) ? Checked.ADVERT_TOO : Checked.LEADERSHIP));
    }
  }

  private MoveReply whyNotHeld(JobRow row) {
    Head head = row.getHead();
    var elsewhere = MoveReply.newBuilder().setZone(head.getPeer()).setEpoch(head.getEpoch() + 1);
    return switch (row.getStanding()) {
      case HELD -> here(row, Outcome.EPOCH_NOT_HELD, "the job is at epoch " + head.getEpoch());
      case SEALED ->
          links.isAdmitted(head)
              ? elsewhere.setOutcome(Outcome.EPOCH_NOT_HELD).build()
              : here(row, Outcome.IN_ANOTHER_MOVE, "the job is sealed to " + head.getPeer());
      case DEPARTED -> elsewhere.setOutcome(Outcome.EPOCH_NOT_HELD).build();
      case DISPUTED -> Outcomes.disputed();
      case STRANDED -> Outcomes.stranded();
      case STRANGER, RETIRED, UNRECOGNIZED ->
          MoveReply.newBuilder().setOutcome(Outcome.EPOCH_NOT_HELD).build();
    };
  }

  private MoveReply here(JobRow row, Outcome outcome, String detail) {
    return MoveReply.newBuilder()
        .setOutcome(outcome)
        .setZone(term.state().name())
        .setEpoch(row.getHead().getEpoch())
        .setDetail(detail)
        .build();
  }

  private void awaitOutcome(Call call, Runnable onEnd) {
    Identity move = call.identity();
    outcomes.await(
        move.job(),
        move.epoch(),
        move.to(),
        outcome -> {
          onEnd.run();
          if (outcome.getOutcome() == Outcome.DONE) {
            latencies.add(term.nowMs() - call.askedMs());
          }
          answer(call, outcome);
        });
  }

  private void awaitRetirement(Call call) {
    term.jobs()
        .awaitEnd(
            call.identity().job(),
            row ->
                answer(
                    call,
                    row.getStanding() == JobRow.Standing.RETIRED
                        ? here(row, Outcome.RETIRED, "")
                        : Outcomes.disputed()));
  }

  /** A deposed leader might refuse a move that its successor has sealed. */
  private void refuse(Call call, Checked checked, MoveReply refusal) {
    if (checked == Checked.NOTHING) {
      afterBarrier(call, Checked.LEADERSHIP);
    } else {
      answer(call, refusal);
    }
  }

  private void afterBarrier(Call call, Checked checked) {
    term.barriers().after(() -> decide(call, checked));
  }

  private void answer(Call call, MoveReply reply) {
    open.remove(call.identity());
    call.answers().forEach(answer -> answer.send(Reply.newBuilder().setMove(reply)));
  }
}

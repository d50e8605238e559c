package custody.core.sink.delivery;

import custody.api.AnswerForJob;
import custody.api.Caller;
import custody.api.Decision;
import custody.api.DelayedJob;
import custody.api.DeliverReply;
import custody.api.DeliverRequest;
import custody.api.DeliverRequest.Note;
import custody.api.DeliveryInfo;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.sink.SinkRequests;
import custody.core.sink.SinkState;
import custody.core.sink.ledger.Payments;
import custody.core.sink.time.Calendar;

/**
 * D1: gives one copy of {@code custody deliver} the turn, and logs what that copy has done.
 *
 * <p>A turn exists only in this leader's memory. A restore or a recovery can give a sequence to
 * another payment, and each brings a new leader. So no copy goes on from what it read before one:
 * its reads and notes are refused, and it starts again from the logged place.
 */
public final class DeliveryHandler {
  /** A copy sends a note twice a second. */
  private static final int SILENCE_MS = 3000;

  private static final int MOST_ENDPOINTS = 16;
  private static final int MOST_IN_NOTE = 10_000;

  private final SinkState state;
  private final Delivery delivery;
  private final Proposals<Reply.Builder> proposals;
  private final Calendar calendar;
  private final Host host;

  private long lastTurn;

  /** 0 while no copy has it. */
  private long turn;

  private long copy;
  private long serial;
  private long heardMs;
  private String problem = "";
  private long oldestDelayedMs;

  /**
   * @param random keeps this leader's turns apart from any other's
   */
  public DeliveryHandler(
      SinkState state,
      Proposals<Reply.Builder> proposals,
      Calendar calendar,
      Host host,
      long random) {
    this.state = state;
    this.delivery = state.delivery();
    this.proposals = proposals;
    this.calendar = calendar;
    this.host = host;
    lastTurn = random >>> 2;
    heardMs = host.monotonicMs();
  }

  /** Whether the request goes to {@link #decide}. */
  public static boolean isDecision(Request request) {
    return request.hasSetDelivery() || request.hasResolveInDoubt() || request.hasDismissAnswers();
  }

  /** Takes an operator's call. */
  public void decide(Caller caller, Request request, Answer answer) {
    requireFormat();
    Command.Builder command = command(request);
    if (request.hasSetDelivery()) {
      var endpoints = request.getSetDelivery().getEndpointsList();
      Inputs.atMost("the request", endpoints.size(), MOST_ENDPOINTS, "endpoints");
      endpoints.forEach(DeliveryHandler::checkEndpoint);
      if (!endpoints.isEmpty() && !request.getSetDelivery().getOwnEndpoint()) {
        requireUniqueIdsToBegin();
      }
      turn = 0;
    } else {
      command.getSinkCallBuilder().setDecision(decisionIn(request).setBy(caller.toString()));
    }
    proposals.submit(command, answer::send);
  }

  private Decision.Builder decisionIn(Request request) {
    var resolve = request.getResolveInDoubt();
    var dismiss = request.getDismissAnswers();
    int items = resolve.getStepsCount() + dismiss.getAnswersCount();
    Inputs.atMost("the request", items, Limits.PAGE_ITEMS, "items");
    String reason = Inputs.reason(resolve.getReason() + dismiss.getReason());
    if (reason.isBlank()) {
      throw Refused.invalid("give a reason, which is kept with the decision");
    }
    return Decision.newBuilder()
        .setReason(reason)
        .setCallId(resolve.getCallId() + dismiss.getCallId())
        .setTimeMs(calendar.estimateMs());
  }

  public void onRequest(Request request, Answer answer) {
    requireFormat();
    if (request.getDeliver().hasClaim()) {
      claim(request, answer);
    } else {
      note(request, answer);
    }
  }

  /** It goes through the log, so that it finds the last notes of the turn before. */
  private void claim(Request request, Answer answer) {
    DeliverRequest.Claim claim = request.getDeliver().getClaim();
    checkEndpoint(claim.getEndpoint());
    delivery.requireEndpoint(claim.getEndpoint());
    requireUniqueIdsToBegin();
    if (turn != 0 && claim.getCopy() != copy && host.monotonicMs() - heardMs < SILENCE_MS) {
      answer.send(noTurn());
      return;
    }
    turn = ++lastTurn;
    copy = claim.getCopy();
    serial = 0;
    heardMs = host.monotonicMs();
    submit(request, answer);
  }

  private void note(Request request, Answer answer) {
    Note note = request.getDeliver().getNote();
    boolean follows = note.getSerial() == serial || note.getSerial() == serial + 1;
    if (turn == 0 || note.getTurn() != turn || !follows) {
      answer.send(noTurn());
      return;
    }
    heardMs = host.monotonicMs();
    check(note);
    serial = note.getSerial();
    problem = note.getProblem();
    oldestDelayedMs = note.getOldestDelayedMs();
    if (note.getThrough() > 0 || countItems(note) > 0) {
      Request.Builder logged = request.toBuilder();
      logged.getDeliverBuilder().getNoteBuilder().clearOldestDelayedMs();
      submit(logged.build(), answer);
    } else {
      answer.send(Reply.newBuilder().setDeliver(delivery.progress().setTurn(turn)));
    }
    turn = note.getLeaves() ? 0 : turn;
  }

  private void check(Note note) {
    Inputs.atMost("the note", countItems(note), MOST_IN_NOTE, "items");
    Inputs.reason(note.getProblem());
    if (Long.compareUnsigned(note.getThrough(), state.ledger().payments().last()) > 0) {
      throw Refused.outOfRange("the note goes past the ledger's end");
    }
    for (DelayedJob delayed : note.getDelayedList()) {
      state.shard().requireOwn(Inputs.name("a job's id", delayed.getJob()));
      Inputs.reason(delayed.getProblem());
    }
    for (AnswerForJob each : note.getAnswersList()) {
      state.shard().requireOwn(Inputs.name("a job's id", each.getJob()));
      Inputs.name("a payment's id", each.getAnswer().getId());
      Inputs.reason(each.getAnswer().getDetail());
    }
    if (note.getAnswersCount() > 0 && !calendar.isAgreed()) {
      // An instruction needs the time.
      throw Refused.unavailable(Calendar.UNKNOWN);
    }
  }

  /** Only the operator can know whether another federation posts the same ids to the bank. */
  private void requireUniqueIdsToBegin() {
    if (!delivery.hasBegun() && state.ledger().hashes().hasBareHashes()) {
      throw Refused.notNow(
          ("%s has jobs from before release 0.5.0, whose payments' ids come from their names alone."
                  + " A bank would drop them as repeats if another federation had such names. If no"
                  + " other posts to this endpoint, run `custody delivery set` with --own-endpoint")
              .formatted(state.shard().site()));
    }
  }

  private static int countItems(Note note) {
    return note.getDelayedCount() + note.getAnswersCount() + note.getDeliveredInDoubtCount();
  }

  private static void checkEndpoint(String endpoint) {
    if (Inputs.reason(endpoint).isBlank()) {
      throw Refused.invalid("give the URL that payments are posted to");
    }
  }

  private void submit(Request request, Answer answer) {
    long given = turn;
    proposals.submit(
        command(request),
        reply -> {
          if (reply.hasDeliver()) {
            reply.getDeliverBuilder().setTurn(given);
          } else if (turn == given) {
            turn = 0;
          }
          answer.send(reply);
        });
  }

  private Command.Builder command(Request request) {
    Command.Builder command = SinkRequests.command(state.shard().site(), request);
    command
        .getSinkCallBuilder()
        .setCalendarMs(calendar.estimateMs())
        .setOffsetMs(calendar.offsetMs());
    return command;
  }

  private static Reply.Builder noTurn() {
    return Reply.newBuilder().setDeliver(DeliverReply.getDefaultInstance());
  }

  /** Refuses a read that names a turn which has ended. */
  public void requireTurn(long named) {
    if (named != turn) {
      throw Refused.notNow("that turn to deliver has ended; claim another");
    }
  }

  private void requireFormat() {
    if (!state.format().has(Feature.DELIVERY)) {
      throw Refused.notNow(
          "delivery needs a sink that is finalized; see `custody status %s`"
              .formatted(state.shard().site()));
    }
  }

  public void describe(SinkInfo.Builder sink) {
    sink.setKeptAnswers(state.ledger().inboxes().answers().countKept());
    if (delivery.hasBegun()) {
      DeliveryInfo.Builder info = delivery.describe();
      long delayedMs =
          info.getDelayedJobs() > 0 && oldestDelayedMs > 0
              ? calendar.estimateMs() - oldestDelayedMs
              : 0;
      sink.setDelivery(
          info.setLagMs(Math.max(ageMs(info.getThrough() + 1), delayedMs))
              .setSilentMs(host.monotonicMs() - heardMs)
              .setProblem(problem));
    }
  }

  /** One that is only in the archive counts as being as old as the first that is not. */
  private long ageMs(long sequence) {
    Payments payments = state.ledger().payments();
    long atHand = Math.max(sequence, payments.freed() + 1);
    if (atHand <= payments.last()) {
      return Math.max(0, calendar.estimateMs() - payments.timeOf(atHand));
    }
    return sequence > payments.last() ? 0 : host.monotonicMs() - heardMs;
  }
}

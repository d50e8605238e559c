package custody.core.sink.live;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import custody.api.AddInstructionsReply;
import custody.api.AddInstructionsRequest;
import custody.api.AddInstructionsRequest.Addition;
import custody.api.Added;
import custody.api.Caller;
import custody.api.DropInstructionReply;
import custody.api.DropInstructionRequest;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shipping;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Inputs;
import custody.core.Proposals;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.sink.SinkRequests;
import custody.core.sink.SinkState;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.time.Calendar;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Takes instructions at the sink's leader, and reminds zones of the jobs that these woke. */
public final class InstructionHandler {
  /** A zone wakes a job as soon as it hears that its instruction is accepted. That can be lost. */
  private static final int REMIND_AFTER_MS = 500;

  private static final int SWEEP_EVERY_MS = 100;

  private final SinkState state;
  private final Proposals<Reply.Builder> proposals;
  private final Calendar calendar;
  private final Shipper shipper;
  private final Host host;
  private final Allowance<String> open =
      new Allowance<>(32 << 20, "instructions are waiting at the sink");
  private final SetMultimap<String, String> remindersByZone = LinkedHashMultimap.create();
  private final InboxTokens tokens;
  private String swept = "";
  private long sweepAtMs = Long.MIN_VALUE;

  public InstructionHandler(
      SinkState state,
      Proposals<Reply.Builder> proposals,
      Calendar calendar,
      Shipper shipper,
      Host host,
      long random) {
    this.tokens = new InboxTokens(random);
    this.state = state;
    this.proposals = proposals;
    this.calendar = calendar;
    this.shipper = shipper;
    this.host = host;
  }

  /** S2: the zone waits for the shipping, since a call that waited here would hold up its moves. */
  public void add(String zone, Request request, Answer answer) {
    if (!state.format().has(Feature.LIVE_JOBS) || !state.ledger().outbox().hasLog()) {
      throw Refused.notNow(
          "instructions need a sink that is finalized and has an off-site log; see `custody status sink`");
    } else if (!calendar.isAgreed()) {
      throw Refused.unavailable(Calendar.UNKNOWN);
    }
    AddInstructionsRequest call = request.getAddInstructions();
    if (call.hasInboxToken() && tokens.isStale(zone, call.getInboxToken())) {
      answer.send(
          Reply.newBuilder()
              .setAddInstructions(AddInstructionsReply.newBuilder().setStaleToken(true)));
      return;
    }
    Answer counted = open.take(zone, request.getSerializedSize(), answer);
    Command.Builder command =
        SinkRequests.command(
            zone,
            request.toBuilder().setAddInstructions(call.toBuilder().clearInboxToken()).build());
    command
        .getSinkCallBuilder()
        .setCalendarMs(calendar.estimateMs())
        .setOffsetMs(calendar.offsetMs());
    proposals.submit(
        command,
        tokens.counting(reply -> counted.send(withPosition(withInputs(zone, request, reply)))));
  }

  /** The zone waits for its shipping too. */
  public void skip(String zone, Request request, Answer answer) {
    if (!state.format().has(Feature.LIVE_JOBS)) {
      throw Refused.notNow("instructions need a sink that is finalized; see `custody status sink`");
    }
    DropInstructionRequest drop = request.getDropInstruction();
    if (drop.hasInboxToken() && tokens.isStale(zone, drop.getInboxToken())) {
      answer.send(
          Reply.newBuilder()
              .setDropInstruction(DropInstructionReply.newBuilder().setStaleToken(true)));
      return;
    }
    String job = drop.getSkip().getJob();
    if (!shipper.problem().isEmpty()
        && shipper.lacks(state.ledger().find(job).changedAt())
        && state.ledger().inboxes().findSkipped(job, drop.getSkip().getNumber()) == null) {
      // A caller that went on trying would skip whatever gets that number after a recovery.
      throw Refused.notNow(
          "the off-site log may lack that instruction, and a recovery would give its number to"
              + " another. Mend the log, and look at `custody job history` again: "
              + shipper.problem());
    }
    Command.Builder command =
        SinkRequests.command(
            zone,
            request.toBuilder().setDropInstruction(drop.toBuilder().clearInboxToken()).build());
    command
        .getSinkCallBuilder()
        .getDecisionBuilder()
        .setBy(Inputs.reason(drop.getRequestedBy()))
        .setReason(Inputs.reason(drop.getSkip().getReason()))
        .setTimeMs(calendar.estimateMs());
    Answer counted = open.take(zone, request.getSerializedSize(), answer);
    proposals.submit(command, tokens.counting(reply -> counted.send(withPosition(reply))));
  }

  /** J8: has the heads read once nothing that the zone has given up on can change an inbox. */
  public void look(Caller caller, Request request, Answer answer, Consumer<Answer> read) {
    if (caller.role() != Caller.Role.PEER) {
      throw Refused.denied("only a zone's replica may set inbox_token");
    }
    Answer counted = open.take(caller.site(), request.getSerializedSize(), answer);
    tokens.look(
        caller.site(),
        request.getGetHeads().getInboxToken(),
        token -> {
          Answer withToken =
              counted.through(reply -> counted.caller().accept(withToken(reply, token)));
          withToken.attempt(() -> read.accept(withToken));
        });
  }

  private static Reply withToken(Reply reply, long token) {
    return reply.hasGetHeads()
        ? reply.toBuilder()
            .setGetHeads(reply.getGetHeads().toBuilder().setInboxToken(token))
            .build()
        : reply;
  }

  private Reply.Builder withPosition(Reply.Builder reply) {
    Shipping now = shipper.progress();
    if (reply.hasDropInstruction()) {
      reply
          .getDropInstructionBuilder()
          .setRecovery(now.getRecovery())
          .setPosition(now.getDecided());
    } else if (reply.hasAddInstructions()) {
      reply
          .getAddInstructionsBuilder()
          .setRecovery(now.getRecovery())
          .setPosition(now.getDecided());
    }
    return reply;
  }

  private Reply.Builder withInputs(String zone, Request request, Reply.Builder reply) {
    List<Addition> additions = request.getAddInstructions().getAdditionsList();
    var inputs = new InputsInReply(state.steps(), zone);
    for (int i = 0; reply.hasAddInstructions() && i < additions.size(); i++) {
      Added.Builder added = reply.getAddInstructionsBuilder().getResultsBuilder(i);
      if (added.hasWoken()) {
        LedgerJob job = state.ledger().find(additions.get(i).getJob());
        if (job.isWoken()) {
          LiveStep step = state.steps().liveStep(job, calendar.offsetMs());
          inputs
              .give(job, additions.get(i).getOpening(), () -> List.of(step.offer(calendar)))
              .forEach(added::setWoken);
        }
      }
    }
    return reply;
  }

  /** Goes round the woken jobs, a page at a time. */
  public void tick() {
    if (host.monotonicMs() < sweepAtMs) {
      return;
    }
    sweepAtMs = host.monotonicMs() + SWEEP_EVERY_MS;
    for (int i = 0; i < Limits.PAGE_ITEMS; i++) {
      String id = state.ledger().inboxes().woken().higher(swept);
      swept = id == null ? "" : id;
      if (id == null) {
        return;
      }
      LedgerJob job = state.ledger().find(id);
      Set<String> reminders = remindersByZone.get(job.zone());
      // The date may have been set back since.
      long ageMs = Math.abs(calendar.estimateMs() - job.live().getOldestMs());
      if (ageMs >= REMIND_AFTER_MS && reminders.size() < Limits.PAGE_HEADS) {
        reminders.add(id);
      }
    }
  }

  /** The jobs that this zone should wake, which it is told once. */
  public Set<String> takeReminders(String zone) {
    return remindersByZone.removeAll(zone);
  }
}

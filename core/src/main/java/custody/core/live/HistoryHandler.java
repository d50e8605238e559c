package custody.core.live;

import custody.api.Caller;
import custody.api.DropInstructionReply;
import custody.api.DropInstructionRequest;
import custody.api.EncryptedInstruction;
import custody.api.InstructionOrigin;
import custody.api.JobHistoryReply;
import custody.api.JobHistoryRequest;
import custody.api.NumberedInstruction;
import custody.api.PastInstruction;
import custody.api.PastStep;
import custody.api.Payment;
import custody.api.ReadJobReply;
import custody.api.ReadJobRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SkipInstructionReply;
import custody.api.SkipInstructionRequest;
import custody.core.Allowance;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.lineage.InboxKey;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** J7: shows a zone's operators what a job was told, and has the sink skip an instruction. */
public final class HistoryHandler {
  /** Decrypting a page holds up the loop. */
  private static final int PAGE_INSTRUCTIONS = 1000;

  private final Term term;
  private final SinkLinks sink;
  private final SendHandler sends;

  /** Each may bring a few MiB from the sink, so only a few dozen may be open. */
  private final Allowance<Integer> open = new Allowance<>(64 << 10, "histories are being read");

  public HistoryHandler(Term term, SinkLinks sink, SendHandler sends) {
    this.sends = sends;
    this.term = term;
    this.sink = sink;
  }

  /** J8: an inbox is shown only once nothing that timed out can change it. */
  public void read(JobHistoryRequest request, Answer answer) {
    String job = Inputs.name("the job's id", request.getJob());

    sink.of(job).requireFinalized(Feature.LIVE_JOBS, "a job's history");
    sends
        .looksFor(job)
        .look(
            List.of(job),
            seen -> {
              if (!seen.problem().isEmpty() && sink.of(job).isReachable()) {
                answer.send(Refused.unavailable(seen.problem()).reply());
              } else if (sends.lateChange(job, seen).isEmpty()) {
                answer.attempt(() -> readPage(request, answer));
              } else {
                answer.send(Reply.newBuilder().setJobHistory(JobHistoryReply.getDefaultInstance()));
              }
            });
  }

  private void readPage(JobHistoryRequest request, Answer answer) {
    ask(
        request.getJob(),
        Request.newBuilder().setReadJob(ReadJobRequest.newBuilder().setHistory(request)),
        answer,
        (reply, to) ->
            to.send(
                Reply.newBuilder().setJobHistory(opened(request.getJob(), reply.getReadJob()))));
  }

  public void skip(Caller caller, SkipInstructionRequest request, Answer answer) {
    String id = Inputs.name("the job's id", request.getJob());
    if (Inputs.reason(request.getReason()).isBlank()) {
      throw Refused.invalid("give a reason, which is kept with the instruction");
    }
    ZoneJob job = term.state().jobs().findActive(id);
    if (job == null || job.standing() != Standing.HELD) {
      answer.send(reply(SkipInstructionReply.getDefaultInstance()));
      return;
    }
    ShardLooks atShard = sends.looksFor(id);
    long token = atShard.token();

    var drop =
        DropInstructionRequest.newBuilder()
            .setInboxToken(token)
            .setSkip(request)
            .setOpening(job.hash())
            .setRequestedBy(caller.toString());
    Answer watched = atShard.watchSkip(answer);
    watched.attempt(() ->
        ask(
            id,
            Request.newBuilder().setDropInstruction(drop),
            watched,
            (reply, to) -> {
              if (!reply.hasDropInstruction()) {
                atShard.spendToken();
              } else if (reply.getDropInstruction().getStaleToken()) {
                atShard.onTurnedAway(token);
              }
              onceShipped(id, reply.getDropInstruction(), to);
            }));
  }

  private void onceShipped(String job, DropInstructionReply dropped, Answer answer) {
    Runnable askAgain = () -> answer.send(reply(SkipInstructionReply.getDefaultInstance()));
    if (dropped.getResult().hasSkipped()) {
      Runnable confirm = () -> answer.send(reply(dropped.getResult()));
      sink.of(job).afterShipped(dropped.getRecovery(), dropped.getPosition(), confirm, askAgain);
    } else {
      askAgain.run();
    }
  }

  private static Reply.Builder reply(SkipInstructionReply result) {
    return Reply.newBuilder().setSkipInstruction(result);
  }

  /** A call that is lost counts as an empty reply, so the caller asks again. */
  private void ask(
      String job, Request.Builder call, Answer answer, BiConsumer<Reply, Answer> next) {
    sink.of(job).requireFinalized(Feature.LIVE_JOBS, "a job's history");
    Answer counted = open.take(sink.shards().indexOf(job), 0, answer);
    sink.of(job)
        .ask(
            call.build(),
            reply -> {
              if (reply.hasRefusal()) {
                counted.send(Reply.newBuilder().setRefusal(reply.getRefusal()));
              } else {
                next.accept(reply, counted);
              }
            },
            () -> next.accept(Reply.getDefaultInstance(), counted));
  }

  private JobHistoryReply.Builder opened(String id, ReadJobReply read) {
    ZoneJob job = term.state().jobs().find(id);
    if (job.standing() == Standing.DEPARTED) {
      // The sink has yet to hear of that, and the new holder has the key.
      return JobHistoryReply.newBuilder();
    }
    InboxKey key = job.hasSalt() ? new InboxKey(job.salt()) : null;
    var reply = JobHistoryReply.newBuilder().setFound(read.getFound());
    long reached = 0;
    int instructions = 0;
    for (Payment step : read.getStepsList()) {
      if (instructions < PAGE_INSTRUCTIONS) {
        reply.addSteps(opened(step, key));
        instructions += step.getInput().getInstructionsCount();
        reached = step.getStep();
      }
    }
    for (NumberedInstruction each : read.getInstructionsList()) {
      PastInstruction.Builder shown = opened(each.getNumber(), each.getInstruction(), key);
      reply.addInstructions(each.hasSkipped() ? shown.setSkipped(each.getSkipped()) : shown);
      reached = each.getNumber();
    }
    return reply.setNext(reached < read.getLast() ? reached : 0);
  }

  private static PastStep.Builder opened(Payment step, @Nullable InboxKey key) {
    var shown =
        PastStep.newBuilder()
            .setStep(step.getStep())
            .setTimeMs(step.hasInput() ? step.getInput().getTimeMs() : step.getTimeMs())
            .setZone(step.getZone())
            .addAllEffects(step.getEffectsList())
            .addAllIds(step.getIdsList())
            .setInDoubt(step.getInDoubt());
    long number = step.getInput().getConsumed() - step.getInput().getInstructionsCount();
    for (EncryptedInstruction each : step.getInput().getInstructionsList()) {
      number++;
      if (!each.getSkipped()) {
        shown.addInstructions(opened(number, each, key));
      }
    }
    return shown;
  }

  private static PastInstruction.Builder opened(
      long number, EncryptedInstruction instruction, @Nullable InboxKey key) {
    var shown = PastInstruction.newBuilder().setNumber(number).setTimeMs(instruction.getTimeMs());
    if (instruction.hasAnswer()) {
      return shown.setAnswer(instruction.getAnswer());
    } else if (key == null) {
      return shown.setErased(true);
    }
    try {
      InstructionOrigin origin = key.originOf(instruction);
      return shown
          .setBody(key.decrypt(instruction))
          .setKey(origin.getKey())
          .setSender(origin.getSender());
    } catch (IllegalArgumentException _) {
      // An earlier holder used another key, so this is one that an operator may need to skip.
      return shown.setErased(true);
    }
  }
}

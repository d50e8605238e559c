package custody.core.sink.live;

import com.google.protobuf.ByteString;
import custody.api.AcceptedInstruction;
import custody.api.AddInstructionsReply;
import custody.api.AddInstructionsRequest.Addition;
import custody.api.Added;
import custody.api.DropInstructionRequest;
import custody.api.EncryptedInstruction;
import custody.api.Limits;
import custody.api.LiveState;
import custody.api.NumberedInstruction;
import custody.api.SkipInstructionReply;
import custody.api.StepInput;
import custody.core.Feature;
import custody.core.KnownSites;
import custody.core.Refused;
import custody.core.log.InstructionKey;
import custody.core.log.SinkCall;
import custody.core.sink.Ledger;
import custody.core.sink.ledger.LedgerJob;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;

/** J1: the rules by which the sink accepts instructions. */
public record Instructions(Ledger ledger, KnownSites trust) {
  public AddInstructionsReply.Builder apply(SinkCall call) {
    var reply = AddInstructionsReply.newBuilder();
    for (Addition addition : call.getRequest().getAddInstructions().getAdditionsList()) {
      reply.addResults(apply(call, addition));
    }
    return reply;
  }

  private Added.Builder apply(SinkCall call, Addition addition) {
    String id = addition.getJob();
    LedgerJob job = ledger.find(id);
    var added = Added.newBuilder().setResult(judge(call.getSite(), job, addition));
    if (added.getResult() != Added.Result.ACCEPTED) {
      return added.setAwaitsResuming(
          job.isPaused()
              && job.lastStep() == 0
              && job.isOpenTo(call.getSite(), addition.getOpening()));
    }
    int conflict = firstConflict(addition);
    if (conflict >= 0) {
      return added.setResult(Added.Result.CONFLICT).setConflict(conflict);
    }
    LiveState.Builder live = beforeAdding(job);
    long timeMs = timeOfArrivalMs(job, call);
    long callId = addition.getCallId();
    var answered = new HashSet<Long>();
    for (EncryptedInstruction each : addition.getInstructionsList()) {
      InstructionKey earlier = ledger.inboxes().findKey(id, each);
      long number =
          earlier != null
              ? earlier.getNumber()
              : ledger.inboxes().add(id, live, each.toBuilder().setTimeMs(timeMs).build(), callId);
      boolean isRepeated =
          !answered.add(number) || (earlier != null && earlier.getCallId() != callId);
      added.addAccepted(AcceptedInstruction.newBuilder().setNumber(number).setRepeated(isRepeated));
    }
    boolean wasWoken = job.isWoken();
    job.setLive(live.build());
    ledger.save(job);
    // The leader fills in the input, which the followers need not read.
    return job.isWoken() && !wasWoken ? added.setWoken(StepInput.getDefaultInstance()) : added;
  }

  /** An empty inbox has lost no skip. */
  private LiveState.Builder beforeAdding(LedgerJob job) {
    LiveState.Builder live = job.live().toBuilder();
    return Inboxes.countWaiting(live) == 0 && ledger.has(Feature.CHECKED_INBOXES)
        ? live.setCheckedRecovery(ledger.history().recoveries())
        : live;
  }

  /** The first instruction whose key has come with another body, or -1. */
  private int firstConflict(Addition addition) {
    var bodies = new HashMap<ByteString, Long>();
    for (int i = 0; i < addition.getInstructionsCount(); i++) {
      EncryptedInstruction each = addition.getInstructions(i);
      InstructionKey earlier = ledger.inboxes().findKey(addition.getJob(), each);
      long first = earlier == null ? each.getBodyHash() : earlier.getBodyHash();
      if (bodies.computeIfAbsent(each.getKeyHash(), _ -> first) != each.getBodyHash()) {
        return i;
      }
    }
    return -1;
  }

  /** J7. A repeat gets the first skip's record. */
  public SkipInstructionReply.Builder skip(SinkCall call) {
    DropInstructionRequest request = call.getRequest().getDropInstruction();
    LedgerJob job = ledger.find(request.getSkip().getJob());
    long number = request.getSkip().getNumber();
    var reply = SkipInstructionReply.newBuilder();
    if (!job.isOpenTo(call.getSite(), request.getOpening()) || job.isStranded(trust)) {
      return reply;
    }
    NumberedInstruction earlier = ledger.inboxes().findSkipped(job.id(), number);
    if (earlier != null) {
      return reply.setSkipped(earlier.getSkipped());
    } else if (number < 1 || number > job.live().getAccepted()) {
      throw Refused.notFound("%s has no instruction %d".formatted(job.id(), number));
    } else if (number <= job.live().getConsumed()) {
      throw Refused.notNow("%s has already consumed instruction %d".formatted(job.id(), number));
    } else if (job.live().getInboxInDoubt()) {
      throw Refused.notNow(
          "a recovery of the sink has lost which instructions %s consumed".formatted(job.id()));
    }
    LiveState.Builder live = job.live().toBuilder();
    ledger.inboxes().skip(job.id(), live, number, call.getDecision());
    job.setLive(live.build());
    ledger.save(job);
    return reply.setSkipped(call.getDecision());
  }

  private Added.Result judge(String zone, LedgerJob job, Addition addition) {
    if (job.isRetired() || job.isStranded(trust)) {
      return Added.Result.ENDED;
    } else if (!job.isOpenTo(zone, addition.getOpening()) || job.lastStep() == 0) {
      return Added.Result.NOT_NOW;
    } else if (!job.isLive()) {
      return Added.Result.NOT_LIVE;
    } else if (!job.isFinished() && fits(job.live(), addition.getInstructionsList())) {
      return Added.Result.ACCEPTED;
    }
    // A repeat hears its first answer, whatever has happened since.
    List<EncryptedInstruction> unknown =
        addition.getInstructionsList().stream()
            .filter(each -> ledger.inboxes().findKey(addition.getJob(), each) == null)
            .toList();
    if (job.isFinished() && !unknown.isEmpty()) {
      return Added.Result.ENDED;
    }
    return fits(job.live(), unknown) ? Added.Result.ACCEPTED : Added.Result.INBOX_FULL;
  }

  /** Adds one that the sink has made. The zone hears that the job is woken from a reminder. */
  public void addOwn(SinkCall call, LedgerJob job, EncryptedInstruction instruction) {
    LiveState.Builder live = beforeAdding(job);
    var dated = instruction.toBuilder().setTimeMs(timeOfArrivalMs(job, call)).build();
    var _ = ledger.inboxes().add(job.id(), live, dated, /* callId= */ 0);
    job.setLive(live.build());
    ledger.save(job);
  }

  public static boolean fits(LiveState live, EncryptedInstruction more) {
    return fits(live, List.of(more));
  }

  private static boolean fits(LiveState live, List<EncryptedInstruction> more) {
    long bytes = more.stream().mapToLong(Inboxes::bytesOf).sum();
    return live.getAccepted() - live.getConsumed() + more.size() <= Limits.INBOX_INSTRUCTIONS
        && live.getInboxBytes() + bytes <= Limits.INBOX_BYTES;
  }

  /**
   * A job's time never goes back. Nor does it reach the instant that the job waits for until that
   * wait has been counted, or fast clocks and any instruction would bring a cut-off forward.
   */
  private long timeOfArrivalMs(LedgerJob job, SinkCall call) {
    LiveState live = job.live();
    long nowMs = call.getCalendarMs();
    if (live.getUntilMs() > 0 && nowMs < job.dueMs(ledger.offset(call.getOffsetMs()))) {
      nowMs = Math.min(nowMs, live.getUntilMs() - 1);
    }
    return Math.max(nowMs, Math.max(live.getTimeMs(), live.getNewestMs()));
  }
}

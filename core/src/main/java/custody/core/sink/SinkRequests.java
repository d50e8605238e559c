package custody.core.sink;

import custody.api.AddInstructionsRequest;
import custody.api.AddInstructionsRequest.Addition;
import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.EncryptedInstruction;
import custody.api.Limits;
import custody.api.Request;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.core.Access;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.SinkCall;
import custody.lineage.InboxKey;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the sink decides about a request before it reaches the state. */
public final class SinkRequests {

  /** Two numbers and a tag of 32 bytes. */
  private static final int MAX_ADVERT_BYTES = 128;

  /** A key and the name of a certificate, in UTF-8. */
  private static final int MAX_ORIGIN_BYTES = 2048;

  private SinkRequests() {}

  /** Throws {@link Refused} if the caller may not make the request here, or it is past a limit. */
  public static void check(Shard shard, Caller caller, Request request) {
    Access.check(shard.site(), caller, request.getCallCase());
    SenderLookUps.check(caller, request);
    Inputs.atMost("the request", request.getSerializedSize(), Limits.REQUEST_BYTES, "bytes");
    Inputs.atMost("the request", request.getGetHeads().getJobsCount(), Limits.PAGE_ITEMS, "jobs");
    int advertBytes = request.getAdvance().getAdvert().getSerializedSize();
    Inputs.atMost("the advert", advertBytes, MAX_ADVERT_BYTES, "bytes");
    int ids = request.getReserve().getJobsCount() + request.getReserve().getReleasedCount();
    Inputs.atMost("the request", ids, Limits.PAGE_ITEMS, "ids");
    request.getReserve().getReleasedList().forEach(job -> Inputs.name("a job's id", job));
    request.getReserve().getJobsList().forEach(job -> Inputs.name("a job's id", job));
    if (request.hasWrite()) {
      check(request.getWrite());
    }
    check(request.getAddInstructions());
    jobsOf(request).forEach(shard::requireOwn);
  }

  private static List<String> jobsOf(Request request) {
    return switch (request.getCallCase()) {
      case RESERVE ->
          Stream.concat(
                  request.getReserve().getJobsList().stream(),
                  request.getReserve().getReleasedList().stream())
              .toList();
      case WRITE -> request.getWrite().getWritesList().stream().map(Write::getJob).toList();
      case ADD_INSTRUCTIONS ->
          request.getAddInstructions().getAdditionsList().stream().map(Addition::getJob).toList();
      case GET_HEADS -> request.getGetHeads().getJobsList();
      case READ_JOB ->
          List.of(Inputs.name("a job's id", request.getReadJob().getHistory().getJob()));
      case DROP_INSTRUCTION ->
          List.of(Inputs.name("a job's id", request.getDropInstruction().getSkip().getJob()));
      case RESOLVE_IN_DOUBT ->
          request.getResolveInDoubt().getStepsList().stream()
              .map(step -> Inputs.name("a job's id", step.getJob()))
              .toList();
      case DISMISS_ANSWERS ->
          request.getDismissAnswers().getAnswersList().stream()
              .map(answer -> Inputs.name("a job's id", answer.getJob()))
              .toList();
      case LIST_PAYMENTS ->
          Stream.of(request.getListPayments().getJob()).filter(job -> !job.isEmpty()).toList();
      default -> List.of();
    };
  }

  private static void check(WriteRequest request) {
    Inputs.name("the worker's id", request.getWorker());
    Inputs.atMost("the request", request.getWritesCount(), Limits.WRITES_PER_REQUEST, "writes");
  }

  private static void check(AddInstructionsRequest request) {
    Inputs.atMost("the request", request.getAdditionsCount(), Limits.PAGE_ITEMS, "jobs");
    for (Addition addition : request.getAdditionsList()) {
      Inputs.atMost(
          "a job's batch",
          addition.getInstructionsCount(),
          Limits.BATCH_INSTRUCTIONS,
          "instructions");
      for (EncryptedInstruction each : addition.getInstructionsList()) {
        Inputs.atMost(
            "an instruction's origin", each.getOrigin().size(), MAX_ORIGIN_BYTES, "bytes");
        int bodyBytes = each.getCiphertext().size() - InboxKey.OVERHEAD_BYTES;
        Inputs.atMost("an instruction", bodyBytes, Limits.JOB_MESSAGE_BYTES, "bytes");
        if (bodyBytes < 0
            || each.hasAnswer()
            || each.getSkipped()
            || each.getKeyHash().size() != InboxKey.KEY_HASH_BYTES) {
          throw Refused.invalid("an instruction is not encrypted; send it through the job's zone");
        }
      }
    }
  }

  /** Whether a shard takes the request even while it waits after a cold start, or has halted. */
  public static boolean passesShutGate(Request request) {
    return switch (request.getCallCase()) {
      case GET_SINK, GET_SITES, SET_SITE, EXCUSE_ZONES -> true;
      case GET_HEADS -> request.getGetHeads().getAllowIncomplete();
      // Jobs are created again from a list of stranded ones, so it must never be incomplete.
      case LIST_HEADS ->
          request.getListHeads().getAllowIncomplete()
              && request.getListHeads().getStrandedBy().isEmpty();
      case LIST_PAYMENTS -> request.getListPayments().getAllowIncomplete();
      default -> false;
    };
  }

  /** Whether the request goes to {@link SinkState#apply}, rather than {@link SinkState#read}. */
  public static boolean changesState(Request request) {
    return request.hasReserve()
        || request.hasAdvance()
        || request.hasWrite()
        || request.hasSetSite();
  }

  /**
   * Whether it is an advance that brings no record, and no roster to adopt. It must be answered at
   * once: a zone whose probes wait behind work takes the sink for dead, and repeats all its calls.
   */
  public static boolean isProbe(Request request, Predicate<AdvanceRequest> offersRoster) {
    AdvanceRequest advance = request.getAdvance();
    return request.hasAdvance()
        && advance.getBundlesCount() == 0
        && !advance.hasOldRecords()
        && !advance.getFence()
        && advance.getStandbyNote().isEmpty()
        && !offersRoster.test(advance);
  }

  public static Command.Builder command(String site, Request request) {
    if (request.getAdvance().getNotedMs() != 0) {
      // Only the leader needs it.
      request =
          request.toBuilder().setAdvance(request.getAdvance().toBuilder().clearNotedMs()).build();
    }
    return Command.newBuilder()
        .setSinkCall(SinkCall.newBuilder().setSite(site).setRequest(request));
  }
}

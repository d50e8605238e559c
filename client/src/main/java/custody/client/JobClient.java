package custody.client;

import static custody.client.CustodyClient.await;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import custody.api.AcceptedInstruction;
import custody.api.Decision;
import custody.api.JobHistoryReply;
import custody.api.JobHistoryRequest;
import custody.api.JobHistoryRequest.Part;
import custody.api.PastInstruction;
import custody.api.PastStep;
import custody.api.PauseJobRequest;
import custody.api.QueryJobReply;
import custody.api.QueryJobRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SendToJobRequest;
import custody.api.SinkJob;
import custody.api.SkipInstructionReply;
import custody.api.SkipInstructionRequest;
import custody.api.UpgradeJobRequest;
import custody.api.Versions;
import custody.lineage.Succession;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Pauses, queries, sends to and mends one job, wherever it is. Each call waits out a move. */
public final class JobClient {
  private final CustodyClient client;
  private final Holders holders;
  private final String job;

  JobClient(CustodyClient client, Holders holders, String job) {
    this.client = client;
    this.holders = holders;
    this.job = job;
  }

  /** Completes once the sink will pay no new step, and says whether the job was running before. */
  public CompletableFuture<Boolean> pause(String reason) {
    return CustodyClient.inBackground(() -> setPaused(true, reason));
  }

  /** Says whether the job was paused. The steps that fell due meanwhile are paid in turn. */
  public CompletableFuture<Boolean> resume(String reason) {
    return CustodyClient.inBackground(() -> setPaused(false, reason));
  }

  /** Has this version take the job's next step. Says whether the job was at an earlier one. */
  public CompletableFuture<Boolean> upgrade(int version, String reason) {
    var upgrade = UpgradeJobRequest.newBuilder().setJob(job).setVersion(version).setReason(reason);
    return CustodyClient.inBackground(() ->
        change(
            at -> Versions.of(at.getVersions()) >= version,
            /* canBeUndone= */ false,
            epoch -> Request.newBuilder().setUpgradeJob(upgrade.setEpoch(epoch)),
            reply -> reply.getUpgradeJob().getDone()));
  }

  /** Asks the job's code about its state. The answer covers every step paid before this call. */
  public CompletableFuture<QueryJobReply> query(String question) {
    var request =
        Request.newBuilder()
            .setQueryJob(QueryJobRequest.newBuilder().setJob(job).setQuestion(question));
    return CustodyClient.inBackground(() ->
        atHolder(at ->
            Optional.of(callHolder(at, request.build()).getQueryJob())
                .filter(QueryJobReply::hasAnswer)));
  }

  /**
   * Sends a live job one instruction. Once this completes, exactly one step will consume it. If it
   * fails, send it again with the same key: the job never takes a key twice. Wait for each call
   * before you make one whose instruction must come after it.
   */
  public CompletableFuture<AcceptedInstruction> send(String key, ByteString body) {
    return send(List.of(SendToJobRequest.Item.newBuilder().setKey(key).setBody(body).build()))
        .thenApply(List::getFirst);
  }

  /** The same for up to 1,000 instructions of 256 KiB together, which keep their order. */
  public CompletableFuture<List<AcceptedInstruction>> send(
      List<SendToJobRequest.Item> instructions) {
    var send = SendToJobRequest.newBuilder().setJob(job).addAllInstructions(instructions);
    send.setCallId(ThreadLocalRandom.current().nextLong());
    Request request = Request.newBuilder().setSendToJob(send).build();
    return CustodyClient.inBackground(() -> deliver(request));
  }

  /** Takes an instruction out of the inbox for good. A repeat gets the record of the first skip. */
  public CompletableFuture<Decision> skip(long number, String reason) {
    var skip = SkipInstructionRequest.newBuilder().setJob(job).setNumber(number).setReason(reason);
    Request request = Request.newBuilder().setSkipInstruction(skip).build();
    return CustodyClient.inBackground(() ->
        atHolder(at ->
            Optional.of(callHolder(at, request).getSkipInstruction())
                .filter(SkipInstructionReply::hasSkipped)
                .map(SkipInstructionReply::getSkipped)));
  }

  /** What each step after this one was told and paid. A stream blocks for each page. */
  public Stream<PastStep> steps(long after) {
    return history(Part.STEPS, after, JobHistoryReply::getStepsList);
  }

  /** The instructions that no step has consumed. */
  public Stream<PastInstruction> inbox() {
    return history(Part.INBOX, 0, JobHistoryReply::getInstructionsList);
  }

  public Stream<PastInstruction> skipped() {
    return history(Part.SKIPPED, 0, JobHistoryReply::getInstructionsList);
  }

  private <T> Stream<T> history(Part part, long start, Function<JobHistoryReply, List<T>> items) {
    var page = JobHistoryRequest.newBuilder().setJob(job).setPart(part);
    return PagedStream.of(
        start,
        after -> CustodyClient.inBackground(() -> historyPage(page.setAfter(after).build())),
        reply -> reply.getNext() == 0 ? start : reply.getNext(),
        items);
  }

  /** A job that has ended has a history too, at the zone that wrote its last record. */
  private JobHistoryReply historyPage(JobHistoryRequest page) {
    Request request = Request.newBuilder().setJobHistory(page).build();
    Supplier<JobHistoryReply> attempt =
        () -> {
          SinkJob at = await(holders.lookUp(job));
          if (!at.hasHead()) {
            throw Locator.unknown(job, at);
          } else if (at.getStrandedBy().equals(at.getHead().getZone())) {
            throw CustodyException.refused(
                Status.Code.FAILED_PRECONDITION,
                "%s is written off, and no other zone can read the history of %s. See `custody job show` and `custody payments`"
                    .formatted(at.getStrandedBy(), job));
          }
          return callWhileItHas(Locator.listed(client, job, at.getHead().getZone()), request)
              .getJobHistory();
        };
    return Optional.of(Polling.until(attempt, JobHistoryReply::getFound, client.timeout()))
        .filter(JobHistoryReply::getFound)
        .orElseThrow(this::notRunning);
  }

  private List<AcceptedInstruction> deliver(Request request) {
    var watch = Stopwatch.createStarted();
    Supplier<Duration> timeLeft = () -> client.timeout().minus(watch.elapsed());
    Supplier<Optional<List<AcceptedInstruction>>> attempt =
        () -> {
          String zone = holders.of(job).orElseGet(() -> holderOf(unended()));
          return sendAt(zone, request, Comparators.max(timeLeft.get(), holders.patience()));
        };
    return Polling.until(
            attempt, it -> it.isPresent() || !timeLeft.get().isPositive(), client.timeout())
        .orElseThrow(this::notRunning);
  }

  /** Keeps one call open while the zone has the job. A second copy would add to an overload. */
  private Optional<List<AcceptedInstruction>> sendAt(
      String zone, Request request, Duration timeout) {
    try {
      CompletableFuture<Reply> call = client.call(zone, request, timeout);
      if (endsWhileHolder(zone, call) && await(call).getSendToJob().getAcceptedCount() > 0) {
        holders.note(job, zone);
        return Optional.of(await(call).getSendToJob().getAcceptedList());
      }
    } catch (CustodyException e) {
      if (!Holders.isWorthAnotherTry(e)) {
        holders.forget(job);
        throw e;
      }
    }
    holders.forget(job);
    return Optional.empty();
  }

  private Reply callHolder(SinkJob at, Request request) {
    return callWhileItHas(holderOf(at), request);
  }

  /** The reply is empty if the zone stays silent while it loses the job, as in a takeover. */
  private Reply callWhileItHas(String zone, Request request) {
    CompletableFuture<Reply> call = client.call(zone, request);
    return endsWhileHolder(zone, call) ? await(call) : Reply.getDefaultInstance();
  }

  /** Waits for the call. A silent zone may have lost the job, so the sink is asked now and then. */
  private boolean endsWhileHolder(String zone, CompletableFuture<Reply> call) {
    CompletableFuture<Boolean> ended = call.handle((_, _) -> true);
    long patienceMs = holders.patience().toMillis();
    while (!await(ended.copy().completeOnTimeout(false, patienceMs, MILLISECONDS))) {
      CompletableFuture<Boolean> mayHold =
          holders
              .lookUp(job)
              .thenApply(at -> nextWriter(at).equals(zone) && at.getStrandedBy().isEmpty())
              .exceptionally(_ -> true);
      if (!await(ended.applyToEither(mayHold, Function.identity()))) {
        return false;
      }
    }
    return true;
  }

  private boolean setPaused(boolean paused, String reason) {
    var pause = PauseJobRequest.newBuilder().setJob(job).setPaused(paused).setReason(reason);
    return change(
        at -> at.getPaused() == paused,
        /* canBeUndone= */ true,
        epoch -> Request.newBuilder().setPauseJob(pause.setEpoch(epoch)),
        reply -> reply.getPauseJob().getDone());
  }

  /**
   * Asks the holder for a Reassign until the job is as wanted. Says whether it was otherwise.
   *
   * @param canBeUndone by an earlier call that timed out, and is still on its way. That names the
   *     present epoch or an older one, so this epoch must end even if the job is as wanted.
   */
  private boolean change(
      Predicate<SinkJob> isAsWanted,
      boolean canBeUndone,
      LongFunction<Request.Builder> request,
      Predicate<Reply> isDone) {
    var wasOtherwise = new AtomicBoolean();
    var firstEpoch = new AtomicLong();
    return atHolder(at -> {
      long epoch = at.getHead().getEpoch();
      firstEpoch.compareAndSet(0, epoch);
      if (!isAsWanted.test(at)) {
        wasOtherwise.set(true);
      } else if (!canBeUndone || epoch > firstEpoch.get()) {
        ShardClient shard = client.sink().shard(client.directory().shards().siteOf(job));
        return Optional.of(wasOtherwise.get())
            .filter(_ -> isAsWanted.test(await(shard.shippedHead(job))));
      }
      Reply reply = callHolder(at, request.apply(epoch).build());
      return isDone.test(reply) ? Optional.of(wasOtherwise.get()) : Optional.empty();
    });
  }

  /** Repeats an attempt, given the job as the sink has it, until that gives a result. */
  private <T> T atHolder(Function<SinkJob, Optional<T>> attempt) {
    return Polling.until(() -> attempt.apply(unended()), Optional::isPresent, client.timeout())
        .orElseThrow(this::notRunning);
  }

  private CustodyException notRunning() {
    return CustodyException.unanswered(
        Status.Code.UNAVAILABLE,
        "%1$s is not running, or its zone, the sink or the off-site log does not answer: see `custody job show %1$s` and `custody status`, and try again"
            .formatted(job));
  }

  private SinkJob unended() {
    SinkJob at = await(holders.lookUp(job));
    if (at.getHeadUnshipped() && at.getHead().getType() == RecordType.RETIRE) {
      at = await(client.sink().shippedHead(job));
    }
    if (at.getReleased() || (at.getReservedBy().isEmpty() && !at.hasHead())) {
      throw Locator.unknown(job, at);
    } else if (!at.getStrandedBy().isEmpty()) {
      throw CustodyException.refused(
          Status.Code.FAILED_PRECONDITION, Locator.whyStranded(at.getStrandedBy()));
    } else if (at.getHead().getType() == RecordType.RETIRE) {
      throw CustodyException.refused(Status.Code.FAILED_PRECONDITION, job + " has ended");
    }
    return at;
  }

  private String holderOf(SinkJob at) {
    return Locator.listed(client, job, nextWriter(at));
  }

  private static String nextWriter(SinkJob at) {
    return at.hasHead() ? Succession.nextWriter(at.getHead()) : at.getReservedBy();
  }
}

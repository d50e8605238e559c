package custody.client;

import static custody.client.CustodyClient.await;

import com.google.common.base.Stopwatch;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.RetireJobReply;
import custody.api.RetireJobRequest;
import custody.api.SinkJob;
import custody.lineage.Succession;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Moves and retires jobs wherever they are. Its methods block.
 *
 * <p>It returns an outcome for a caller's own request id only if every repeat will be led to the
 * same one. Where it cannot be sure of that, the request is unanswered.
 */
final class Mover {
  /**
   * An epoch that is known to have been opened in this zone, never a guess. EPOCH_NOT_HELD can then
   * only mean that something else has ended it, so no stray copy of the request can ever move it.
   */
  record Pin(String zone, long epoch) {
    Pin(JobInfo job) {
      this(job.getZone(), job.getEpoch());
    }
  }

  private record Attempt(Pin pin, MoveReply reply, boolean isOutcome) {}

  private final CustodyClient client;
  private final Locator locator;
  private final PastMoves past;
  private final FalseCopySearch falseCopies;

  Mover(CustodyClient client, Locator locator) {
    this.client = client;
    this.locator = locator;
    var records = new RecordBatches(client);
    this.past = new PastMoves(client, records);
    this.falseCopies = new FalseCopySearch(client, locator, records);
  }

  /** The request as it is sent after a wait. Each leader counts its patience from when it comes. */
  static MoveRequest after(Duration waited, MoveRequest request) {
    long leftMs = Integer.toUnsignedLong(request.getPatienceMs()) - waited.toMillis();
    return request.toBuilder().setPatienceMs(Math.clamp(leftMs, 1, Integer.MAX_VALUE)).build();
  }

  MoveReply move(MoveRequest asked) {
    // So that the zone gives up, and says so, before we stop listening.
    int patienceMs = Math.clamp(client.timeout().toMillis() * 3 / 4, 1, Integer.MAX_VALUE);
    MoveRequest request =
        asked.getPatienceMs() == 0 ? asked.toBuilder().setPatienceMs(patienceMs).build() : asked;
    if (request.getRequestId().isEmpty()) {
      client.requireKnown(request.getTo());
      var named = request.toBuilder().setRequestId(CustodyClient.orNew("")).build();
      try {
        return carryOut(named, /* mayBeRepeat= */ false);
      } catch (CustodyException e) {
        return ifNothingToDo(request, e);
      }
    }
    // A caller's own id may have been sent before, by any process, with a pin that is now lost.
    // That process may have had a newer federation file, or other credentials.
    try {
      client.requireKnown(request.getTo());
    } catch (CustodyException e) {
      throw CustodyException.unanswered(e.code(), e.getMessage());
    }
    try {
      return carryOut(request, /* mayBeRepeat= */ true);
    } catch (CustodyException e) {
      throw switch (e.code()) {
        // No copy can have moved the job if it is malformed, or what it names is not there yet.
        case INVALID_ARGUMENT, NOT_FOUND, FAILED_PRECONDITION -> e;
        default -> CustodyException.unanswered(e.code(), e.getMessage());
      };
    }
  }

  /**
   * Only a zone's own operators may ask it for a move, but any may see that none is needed. That is
   * logged nowhere, so it is no answer to a request that could be repeated.
   */
  private MoveReply ifNothingToDo(MoveRequest request, CustodyException failure) {
    if (failure.code() != Status.Code.PERMISSION_DENIED || request.getEpoch() != 0) {
      throw failure;
    }
    String to = request.getTo();
    JobInfo job =
        Polling.until(
            () -> locator.locate(request.getJob()), it -> !isOnItsWay(it, to), client.timeout());
    if (isOnItsWay(job, to)) {
      throw CustodyException.unanswered(
          Status.Code.UNAVAILABLE,
          "the job \"%s\" is still on its way to %s".formatted(request.getJob(), to));
    }
    var reply = MoveReply.newBuilder().setZone(job.getZone()).setEpoch(job.getEpoch());
    return switch (job.getStatus()) {
      case RETIRED -> reply.setOutcome(MoveReply.Outcome.RETIRED).build();
      case WAITING, RUNNING, FAILED -> {
        if (!job.getZone().equals(to)) {
          throw failure;
        }
        yield reply.setOutcome(MoveReply.Outcome.ALREADY_THERE).build();
      }
      default -> throw failure;
    };
  }

  private static boolean isOnItsWay(JobInfo job, String to) {
    return job.getStatus() == JobInfo.Status.SEALED
        ? job.getDestination().equals(to)
        : job.getArriving() && job.getZone().equals(to);
  }

  private MoveReply carryOut(MoveRequest request, boolean mayBeRepeat) {
    return request.getEpoch() == 0
        ? chase(request, mayBeRepeat)
        : send(request, pinOf(request, mayBeRepeat), mayBeRepeat);
  }

  /** The zone that holds the epoch, or that has ended it. */
  private Pin pinOf(MoveRequest request, boolean mayBeRepeat) {
    String job = request.getJob();
    long epoch = request.getEpoch();
    Locator.AtSink asked = locator.askSink(request);
    SinkJob atSink = asked.job();
    JobInfo now = locator.locate(job, asked);
    // Any number of senders may have yet to hear that the job went on.
    long passed = 0;
    while (now.getStatus() == JobInfo.Status.SEALED
        && passed < now.getEpoch()
        && now.getEpoch() < epoch) {
      passed = now.getEpoch();
      now = locator.follow(job, now.getDestination());
    }
    if (now.getEpoch() < epoch && now.getStatus() == JobInfo.Status.STRANDED && mayBeRepeat) {
      throw lostOutcome(now.getProblem());
    }
    boolean hasEnded =
        now.getStatus() == JobInfo.Status.RETIRED || now.getStatus() == JobInfo.Status.STRANDED;
    if (now.getEpoch() < epoch && !hasEnded) {
      if (mayBeRepeat && (atSink == null || atSink.getHead().getEpoch() >= epoch)) {
        throw CustodyException.unanswered(
            Status.Code.UNAVAILABLE,
            "%s has the job \"%s\" at epoch %d, but the sink does not confirm that it never reached %d: see `custody status`"
                .formatted(now.getZone(), job, now.getEpoch(), epoch));
      }
      // An outcome from this zone would not bind the one where that epoch opens.
      throw CustodyException.refused(
          Status.Code.FAILED_PRECONDITION,
          "the job \"%s\" is at epoch %d, and has not reached %d: ask again once it has"
              .formatted(job, now.getEpoch(), epoch));
    }
    return now.getEpoch() <= epoch
        ? new Pin(now.getZone(), epoch)
        : past.holderOf(request, now.getZone());
  }

  private MoveReply chase(MoveRequest request, boolean mayBeRepeat) {
    var last = new AtomicReference<@Nullable Attempt>();
    var waited = Stopwatch.createStarted();
    Attempt attempt =
        Polling.until(
            () -> {
              Attempt missed = last.get();
              Attempt next =
                  missed == null
                      ? attempt(request, pin(request), mayBeRepeat)
                      : attempt(
                          after(waited.elapsed(), request), pinAfter(request, missed), mayBeRepeat);
              last.set(next);
              return next;
            },
            Attempt::isOutcome,
            client.timeout());
    if (!attempt.isOutcome()) {
      throw CustodyException.unanswered(
          Status.Code.UNAVAILABLE,
          "the job \"%s\" had a new epoch each time that it was found: try again"
              .formatted(request.getJob()));
    }
    return attempt.reply();
  }

  private Attempt attempt(MoveRequest request, Pin pin, boolean mayBeRepeat) {
    PastMoves.Earlier earlier = mayBeRepeat ? past.earlier(request, pin) : null;
    MoveReply reply = send(request, earlier == null ? pin : earlier.pin(), mayBeRepeat);
    // These say only that the pin was stale, and another copy may have had a later one.
    boolean hasMissed =
        switch (reply.getOutcome()) {
          case EPOCH_NOT_HELD -> true;
          case RETIRED -> mayBeRepeat && reply.getEpoch() > pin.epoch();
          default -> false;
        };
    return new Attempt(pin, reply, !hasMissed || (earlier != null && earlier.isSealed()));
  }

  /** The sink knows best after many hops, but it may lag behind the one just made. */
  private Pin pinAfter(MoveRequest request, Attempt missed) {
    String job = request.getJob();
    Pin next = pin(request);
    if (next.epoch() > missed.pin().epoch()) {
      return next;
    }
    MoveReply reply = missed.reply();
    boolean knowsBetter = reply.getEpoch() > missed.pin().epoch();
    return new Pin(locator.follow(job, knowsBetter ? reply.getZone() : missed.pin().zone()));
  }

  /** {@code holder} is the zone in which the caller means the job to end, or null for any. */
  RetireJobReply retire(String job, @Nullable String holder, String reason) {
    var retire = RetireJobRequest.newBuilder().setJob(job).setReason(reason);
    RetireJobReply reply =
        Polling.until(
            () -> {
              JobInfo at = locator.locate(job);
              boolean isRetired = at.getStatus() == JobInfo.Status.RETIRED;
              if (!isRetired && holder == null) {
                requireNoFalseCopy(at);
              } else if (!isRetired && holder != null && !holder.equals(at.getZone())) {
                requireOnItsWay(at, holder);
                return RetireJobReply.newBuilder().setJob(at).build();
              }
              // With its epoch, a late copy cannot end the job once that has left and come back.
              var request =
                  Request.newBuilder().setRetireJob(retire.setEpoch(at.getEpoch())).build();
              boolean hasEnded = isRetired && hasShippedRetire(job);
              return hasEnded || client.isWrittenOff(at.getZone())
                  ? RetireJobReply.newBuilder()
                      .setJob(at)
                      .setRetired(hasEnded)
                      .setAlready(hasEnded)
                      .build()
                  : await(client.call(at.getZone(), request)).getRetireJob();
            },
            Mover::isSettled,
            client.timeout());
    if (isSettled(reply)) {
      return reply.getRetired() && reply.getJob().getStatus() == JobInfo.Status.RETIRED
          ? reply.toBuilder().setJob(withItsInbox(job, reply.getJob())).build()
          : reply;
    }
    throw CustodyException.refused(
        Status.Code.FAILED_PRECONDITION,
        "the job \"" + job + "\" is in a move that has not settled: retire it afterwards");
  }

  /** Instructions may have come until the sink took the Retire, and no step will consume them. */
  private JobInfo withItsInbox(String job, JobInfo retired) {
    try {
      return Locator.withSinksPart(retired, await(client.sink().heads(List.of(job))).getFirst());
    } catch (CustodyException e) {
      throw CustodyException.unanswered(
          e.code(),
          "%s is retired, but only the sink can say which instructions it never consumed, so ask again: %s"
              .formatted(job, e.getMessage()));
    }
  }

  /** J3: an earlier request may have timed out before its Retire was safe. */
  private boolean hasShippedRetire(String job) {
    ShardClient shard = client.sink().shard(client.directory().shards().siteOf(job));
    return await(shard.shippedHead(job)).getHead().getType() == RecordType.RETIRE;
  }

  /**
   * A caller that saw a false copy in a zone's list may mean that, and not the real job. No zone
   * hears this call, so an earlier copy of it could still act, and this is no refusal.
   */
  private void requireNoFalseCopy(JobInfo real) {
    if (real.getStatus() != JobInfo.Status.STRANDED) {
      String doubt = falseCopies.doubtAbout(real);
      if (!doubt.isEmpty()) {
        throw CustodyException.unanswered(
            Status.Code.FAILED_PRECONDITION,
            "%s, which pays nothing and needs no retiring. Nothing was sent. To end the real job, name the zone that holds it: `custody job retire %s --zone %s`"
                .formatted(doubt, real.getJob(), real.getZone()));
      }
    }
  }

  private static void requireOnItsWay(JobInfo job, String zone) {
    if (!isOnItsWay(job, zone)) {
      throw CustodyException.refused(
          Status.Code.FAILED_PRECONDITION,
          "the job \"%s\" is in %s, and not in %s".formatted(job.getJob(), job.getZone(), zone));
    }
  }

  /** A job that is held and was not retired has a new epoch. */
  private static boolean isSettled(RetireJobReply reply) {
    return reply.getRetired()
        || switch (reply.getJob().getStatus()) {
          case SEALED, DEPARTED, WAITING, RUNNING, FAILED, LOST -> false;
          default -> true;
        };
  }

  private Pin pin(MoveRequest request) {
    Locator.AtSink asked = locator.askSink(request);
    SinkJob atSink = asked.job();
    if (atSink != null
        && atSink.getStrandedBy().isEmpty()
        && client.directory().site(atSink.getHead().getZone()) != null
        && Succession.opensEpoch(atSink.getHead().getType())) {
      return new Pin(atSink.getHead().getZone(), atSink.getHead().getEpoch());
    }
    return new Pin(locator.locate(request.getJob(), asked));
  }

  private static CustodyException lostOutcome(String whyStranded) {
    return CustodyException.unanswered(
        Status.Code.FAILED_PRECONDITION,
        whyStranded + ", and whether this request was answered before cannot be learnt");
  }

  private MoveReply send(MoveRequest request, Pin pin, boolean mayBeRepeat) {
    if (client.isWrittenOff(pin.zone())) {
      if (mayBeRepeat) {
        throw lostOutcome(Locator.whyStranded(pin.zone()));
      }
      return MoveReply.newBuilder()
          .setOutcome(MoveReply.Outcome.STRANDED)
          .setDetail(Locator.whyStranded(pin.zone()))
          .build();
    }
    var move = request.toBuilder().setEpoch(pin.epoch());
    try {
      return await(client.call(pin.zone(), Request.newBuilder().setMove(move).build())).getMove();
    } catch (CustodyException e) {
      // A restored zone gives no outcome, since it may have forgotten the first.
      throw mayBeRepeat && e.code() == Status.Code.FAILED_PRECONDITION
          ? CustodyException.unanswered(e.code(), e.getMessage())
          : e;
    }
  }
}

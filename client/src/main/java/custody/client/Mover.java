package custody.client;

import static custody.client.CustodyClient.await;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import custody.api.CustodyRecord;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Request;
import custody.api.RetireJobReply;
import custody.api.RetireJobRequest;
import custody.lineage.Succession;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** Moves and retires jobs wherever they are. Its methods block. */
final class Mover {
  private static final int REMEMBERED_JOBS = 250_000;
  private static final int MAX_PINS = 16;

  /**
   * An epoch that is known to have been opened in this zone, never a guess. EPOCH_NOT_HELD can then
   * only mean that something else has ended it, so no stray copy of the request can ever move it.
   */
  private record Pin(String zone, long epoch) {
    Pin(JobInfo job) {
      this(job.getZone(), job.getEpoch());
    }
  }

  private final CustodyClient client;
  private final Locator locator;
  private final PastMoves past;
  private final Cache<String, Pin> lastSeen =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_JOBS).build();

  Mover(CustodyClient client, Locator locator) {
    this.client = client;
    this.locator = locator;
    this.past = new PastMoves(client);
  }

  MoveReply move(MoveRequest request) {
    client.requireKnown(request.getTo());
    String job = request.getJob();
    MoveRequest named =
        request.toBuilder().setRequestId(CustodyClient.orNew(request.getRequestId())).build();
    if (request.getEpoch() != 0) {
      return send(named, pinOf(job, request.getEpoch()));
    }
    // A caller's own id may have been sent before, by any process, with a pin that is now lost.
    boolean mayBeRepeat = !request.getRequestId().isEmpty();
    Pin seen = lastSeen.getIfPresent(job);
    return chase(
        named, seen == null || seen.zone().equals(request.getTo()) ? pin(job) : seen, mayBeRepeat);
  }

  /** The zone that holds the epoch, or that sealed it. */
  private Pin pinOf(String job, long epoch) {
    JobInfo now = locator.locate(job);
    CustodyRecord seal =
        now.getEpoch() > epoch ? past.find(job, now.getZone(), it -> it.getEpoch() == epoch) : null;
    return new Pin(seal == null ? now.getZone() : seal.getZone(), epoch);
  }

  private MoveReply chase(MoveRequest request, Pin first, boolean mayBeRepeat) {
    String job = request.getJob();
    Pin pin = first;
    for (int pins = 1; ; pins++) {
      CustodyRecord seal = mayBeRepeat ? sealOf(request, pin) : null;
      if (seal != null) {
        return send(request, new Pin(seal.getZone(), seal.getEpoch()));
      }
      MoveReply reply = send(request, pin);
      if (reply.getOutcome() != MoveReply.Outcome.EPOCH_NOT_HELD || pins == MAX_PINS) {
        return reply;
      }
      // The sink knows best after many hops, but it may lag behind the one just made.
      Pin next = pin(job);
      pin = next.epoch() > pin.epoch() ? next : new Pin(locator.follow(job, pin.zone()));
    }
  }

  RetireJobReply retire(String job, String reason) {
    lastSeen.invalidate(job);
    var retire = RetireJobRequest.newBuilder().setJob(job).setReason(reason);
    var request = Request.newBuilder().setRetireJob(retire).build();
    RetireJobReply reply =
        Polling.until(
            () -> await(client.call(locator.locate(job).getZone(), request)).getRetireJob(),
            Mover::isSettled,
            client.timeout());
    if (isSettled(reply)) {
      return reply;
    }
    throw CustodyException.refused(
        Status.Code.FAILED_PRECONDITION,
        "the job \"" + job + "\" is in a move that has not settled: retire it afterwards");
  }

  private static boolean isSettled(RetireJobReply reply) {
    var status = reply.getJob().getStatus();
    return reply.getRetired()
        || (status != JobInfo.Status.SEALED && status != JobInfo.Status.DEPARTED);
  }

  private @Nullable CustodyRecord sealOf(MoveRequest request, Pin now) {
    return now.epoch() == 1
        ? null
        : past.find(
            request.getJob(), now.zone(), it -> it.getRequestId().equals(request.getRequestId()));
  }

  private Pin pin(String job) {
    var atSink = locator.askSink(job);
    if (atSink != null && atSink.hasHead() && Succession.opensEpoch(atSink.getHead().getType())) {
      return new Pin(atSink.getHead().getZone(), atSink.getHead().getEpoch());
    }
    return new Pin(locator.locate(job, atSink));
  }

  private MoveReply send(MoveRequest request, Pin pin) {
    var move = request.toBuilder().setEpoch(pin.epoch());
    if (move.getPatienceMs() == 0) {
      // So that the zone gives up, and says so, before we stop listening.
      move.setPatienceMs(Math.clamp(client.timeout().toMillis() * 3 / 4, 1, Integer.MAX_VALUE));
    }
    lastSeen.invalidate(request.getJob());
    var reply =
        await(client.call(pin.zone(), Request.newBuilder().setMove(move).build())).getMove();
    if (reply.getOutcome() == MoveReply.Outcome.DONE
        || reply.getOutcome() == MoveReply.Outcome.RETURNED) {
      lastSeen.put(request.getJob(), new Pin(reply.getZone(), reply.getEpoch()));
    }
    return reply;
  }
}

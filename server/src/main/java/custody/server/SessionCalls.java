package custody.server;

import custody.api.Caller;
import custody.api.Calls;
import custody.api.Limits;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.transport.Origin;
import io.grpc.Status;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves one Session stream. The replies of one turn of the loop leave in one message. */
final class SessionCalls implements Inbound.Handler<Requests>, Consumer<Reply> {
  private static final int MESSAGE_BYTES = 256 << 10;

  /** The Java client sends a heartbeat every 250 ms. */
  private static final long SILENCE_NANOS = 400_000_000;

  private static final Status LATE =
      Status.UNAVAILABLE.withDescription(
          "this stream may carry late copies of answered calls: dial again, and repeat");

  /** A numbered client's call was turned away. So are all behind it, or they would overtake it. */
  private record Doubt(long stream, long nanos) {}

  private final Caller caller;
  private final LeaderTerm leaderTerm;
  private final Consumer<Replies> stream;
  private final Replies.Builder waiting = Replies.newBuilder();
  private final long acceptedAt;

  /** The stream's clock counts from here, which is before its caller hears that it is accepted. */
  private final long acceptedMs;

  private Origin origin;
  private @Nullable Doubt doubt;
  private long heardNanos = System.nanoTime();

  /** When its first silence began, of those since its caller last showed that it is there. */
  private @Nullable Long silentSinceNanos;

  private int waitingBytes;
  private long unanswered;
  private boolean isClosed;
  private Runnable onAllAnswered = () -> {};

  SessionCalls(Caller caller, Origin origin, LeaderTerm leaderTerm, Consumer<Replies> stream) {
    // A standby is silent until it is accepted, so its calls cannot be from an earlier term.
    this.origin = origin.notBefore(leaderTerm.answeredCalls().termBeganNanos());
    this.caller = caller;
    this.leaderTerm = leaderTerm;
    this.stream = stream;
    this.acceptedAt = leaderTerm.clientStreams().now();
    this.acceptedMs = leaderTerm.monotonicMs();
  }

  @Override
  public @Nullable Status objection(Requests requests) {
    long nowNanos = System.nanoTime();
    if (silentSinceNanos == null && nowNanos - heardNanos > SILENCE_NANOS) {
      silentSinceNanos = heardNanos;
    }
    heardNanos = nowNanos;
    // A message is handled in one go, and millions of small requests would fit in it.
    if (requests.getRequestsCount() > Limits.REQUESTS_PER_MESSAGE) {
      return Status.INVALID_ARGUMENT.withDescription(
          "a message has %d requests; send at most %d in each"
              .formatted(requests.getRequestsCount(), Limits.REQUESTS_PER_MESSAGE));
    }
    if (requests.getExpiresMsCount() != 0
        && requests.getExpiresMsCount() != requests.getRequestsCount()) {
      return Status.INVALID_ARGUMENT.withDescription(
          "a message has %d requests and %d times in expires_ms; give one for each, or none"
              .formatted(requests.getRequestsCount(), requests.getExpiresMsCount()));
    }
    if (requests.getClient() != 0) {
      return leaderTerm.clientStreams().isAbandoned(requests, acceptedAt) ? LATE : null;
    } else if (leaderTerm.answeredCalls().mayHaveLateCopy(requests.getRequestsList(), origin)) {
      origin.renew().run();
      return LATE;
    }
    return null;
  }

  @Override
  public void onMessage(Requests requests) {
    unanswered += requests.getRequestsCount();
    Origin from = requests.getClient() == 0 ? origin : originOfNumbered(requests);
    if (requests.getAskClock()) {
      stream.accept(Replies.newBuilder().setClockMs(clockMs()).build());
    }
    for (int i = 0; i < requests.getRequestsCount(); i++) {
      Request request = requests.getRequests(i);
      long expiresMs = requests.getExpiresMsCount() == 0 ? 0 : requests.getExpiresMs(i);
      if (requests.getClient() != 0 && doubt == null) {
        doubtIfLate(request, from, requests.getStream());
      }
      if (doubt == null) {
        Consumer<Reply> replies =
            requests.getClient() == 0 ? this : leaderTerm.rerunCalls().watch(request, from, this);
        leaderTerm.onRequest(
            caller,
            request,
            () -> hasExpired(expiresMs),
            leaderTerm.answeredCalls().watch(request, from, replies));
      } else {
        accept(Reply.newBuilder().setRefusal(Calls.ASK_AGAIN).setId(request.getId()).build());
      }
    }
  }

  /** Nobody can hear an answer on a closed stream. A caller that still wants one sends a repeat. */
  private boolean hasExpired(long expiresMs) {
    return isClosed || (expiresMs != 0 && clockMs() >= expiresMs);
  }

  @Override
  public void onClosed() {
    isClosed = true;
  }

  private long clockMs() {
    return leaderTerm.monotonicMs() - acceptedMs;
  }

  /** A client counts its stream up only once it has heard of the doubt, so it is still there. */
  private Origin originOfNumbered(Requests requests) {
    if (doubt != null && requests.getStream() > doubt.stream()) {
      origin = origin.notBefore(doubt.nanos());
      silentSinceNanos = null;
      doubt = null;
    }
    return new Origin(requests.getClient(), origin.sinceNanos(), () -> {});
  }

  /** Its repeat may have come from another client, as when a command is run again. */
  private void doubtIfLate(Request request, Origin from, long streamNumber) {
    if (leaderTerm.answeredCalls().mayHaveLateCopy(List.of(request), from)
        || leaderTerm.rerunCalls().mayBeLate(request, from)
        || (silentSinceNanos != null
            && leaderTerm.looks().isOvertaken(request, silentSinceNanos))) {
      doubt = new Doubt(streamNumber, System.nanoTime());
    }
  }

  @Override
  public void onLastMessage(Runnable end) {
    onAllAnswered = end;
    send();
  }

  @Override
  public void accept(Reply reply) {
    if (waiting.getRepliesCount() == 0) {
      leaderTerm.afterFlush(this::send);
    }
    waiting.addReplies(reply);
    waitingBytes += reply.getSerializedSize();
    if (waitingBytes >= MESSAGE_BYTES) {
      send();
    }
  }

  private void send() {
    if (waiting.getRepliesCount() > 0) {
      unanswered -= waiting.getRepliesCount();
      stream.accept(waiting.build());
      waiting.clear();
      waitingBytes = 0;
    }
    if (unanswered == 0) {
      onAllAnswered.run();
    }
  }
}

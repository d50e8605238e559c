package custody.server;

import custody.api.Caller;
import custody.api.Calls;
import custody.api.Limits;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.core.Refused;
import custody.transport.Origin;
import io.grpc.Status;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves one Session stream. The replies of one turn of the loop leave in one message. */
final class SessionCalls implements Inbound.Handler<Requests>, Consumer<Reply> {
  private static final int MESSAGE_BYTES = 256 << 10;
  private static final Status LATE =
      Status.UNAVAILABLE.withDescription(
          "this stream may carry late copies of answered calls: dial again, and repeat");

  private final Caller caller;
  private final Origin origin;
  private final Reign reign;
  private final Consumer<Replies> stream;
  private final Replies.Builder waiting = Replies.newBuilder();
  private final long acceptedAt;
  private final SequencedMap<Long, Long> askedAgain = new LinkedHashMap<>();
  private int waitingBytes;
  private long unanswered;
  private Runnable onAllAnswered = () -> {};

  SessionCalls(Caller caller, Origin origin, Reign reign, Consumer<Replies> stream) {
    // A standby is silent until it is accepted, so its calls cannot be from an earlier term.
    this.origin = origin.notBefore(reign.answeredCalls().termBeganNanos());
    this.caller = caller;
    this.reign = reign;
    this.stream = stream;
    this.acceptedAt = reign.clientStreams().now();
  }

  @Override
  public @Nullable Status objection(Requests requests) {
    // A message is handled in one go, and millions of small requests would fit in it.
    if (requests.getRequestsCount() > Limits.REQUESTS_PER_MESSAGE) {
      return Status.INVALID_ARGUMENT.withDescription(
          "a message has %d requests; send at most %d in each"
              .formatted(requests.getRequestsCount(), Limits.REQUESTS_PER_MESSAGE));
    }
    if (requests.getClient() != 0) {
      return reign.clientStreams().isAbandoned(requests, acceptedAt) ? LATE : null;
    } else if (reign.answeredCalls().mayHaveLateCopy(requests.getRequestsList(), origin)) {
      origin.renew().run();
      return LATE;
    }
    return null;
  }

  @Override
  public void onMessage(Requests requests) {
    unanswered += requests.getRequestsCount();
    for (Request request : requests.getRequestsList()) {
      if (requests.getClient() == 0) {
        serve(request, origin);
      } else {
        serveNumbered(request, new Origin(requests.getClient(), origin.sinceNanos(), () -> {}));
      }
    }
  }

  private void serve(Request request, Origin from) {
    reign.onRequest(caller, request, reign.answeredCalls().watch(request, from, this));
  }

  /**
   * Its repeat may have come from another client, as when a command is run again. Only this call is
   * turned away: the same id, sent again, is newer than that.
   */
  private void serveNumbered(Request request, Origin client) {
    Long askedNanos = askedAgain.isEmpty() ? null : askedAgain.remove(request.getId());
    Origin from = askedNanos == null ? client : client.notBefore(askedNanos);
    if (!reign.answeredCalls().mayHaveLateCopy(List.of(request), from)) {
      serve(request, from);
      return;
    }
    askedAgain.put(request.getId(), System.nanoTime());
    if (askedAgain.size() > Limits.REQUESTS_PER_MESSAGE) {
      askedAgain.pollFirstEntry();
    }
    accept(Refused.unavailable(Calls.ASK_AGAIN).reply().setId(request.getId()).build());
  }

  @Override
  public void onLastMessage(Runnable end) {
    onAllAnswered = end;
    send();
  }

  @Override
  public void accept(Reply reply) {
    if (waiting.getRepliesCount() == 0) {
      reign.afterFlush(this::send);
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

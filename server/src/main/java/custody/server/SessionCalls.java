package custody.server;

import custody.api.Caller;
import custody.api.Limits;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Requests;
import io.grpc.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves one Session stream. The replies of one turn of the loop leave in one message. */
final class SessionCalls implements Inbound.Handler<Requests>, Consumer<Reply> {
  private static final int MESSAGE_BYTES = 256 << 10;

  private final Caller caller;
  private final Reign reign;
  private final Consumer<Replies> stream;
  private final Replies.Builder waiting = Replies.newBuilder();
  private final long acceptedAt;
  private int waitingBytes;
  private long unanswered;
  private Runnable onAllAnswered = () -> {};

  SessionCalls(Caller caller, Reign reign, Consumer<Replies> stream) {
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
    return reign.clientStreams().isAbandoned(requests, acceptedAt)
        ? Status.UNAVAILABLE.withDescription(
            "a newer stream may have replaced this one: dial again")
        : null;
  }

  @Override
  public void onMessage(Requests requests) {
    unanswered += requests.getRequestsCount();
    requests.getRequestsList().forEach(request -> reign.onRequest(caller, request, this));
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

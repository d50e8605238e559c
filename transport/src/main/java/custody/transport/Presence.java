package custody.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Context;
import io.grpc.Deadline;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds out whether the caller of a unary gRPC call is still waiting. Used on its socket's thread.
 *
 * <p>gRPC counts a timeout from when the call arrives, so one that the network has held up looks
 * new. But a caller that gives up cancels the call, and TCP keeps order. So a call that is not
 * cancelled by the time a later ping is answered was still wanted when that ping was sent.
 */
final class Presence {
  /** "custody" in ASCII. gRPC's own pings carry other numbers. */
  private static final long PING = 0x637573746f6479L;

  /** A slower answer may itself have been held up, so another ping follows. */
  private static final long PROMPT_NANOS = SECONDS.toNanos(2);

  private record Waiter(Context call, Runnable action) {}

  private final Channel socket;

  /** Those that the ping which is out speaks for, and those that need the next. */
  private final List<Waiter> pinged = new ArrayList<>();

  private final List<Waiter> unpinged = new ArrayList<>();
  private long pingedNanos;
  private long sinceNanos = System.nanoTime();
  private boolean isListening;

  Presence(Channel socket) {
    this.socket = socket;
  }

  /** A call that begins to arrive now was sent no earlier than this. */
  long sinceNanos() {
    return sinceNanos;
  }

  /** Runs the action, now or after a round trip, unless the present call is cancelled by then. */
  void ifStillWaiting(long sentSinceNanos, Runnable action) {
    Context call = Context.current();
    Deadline deadline = call.getDeadline();
    long mostAgeNanos = System.nanoTime() - sentSinceNanos;
    if (mostAgeNanos < Origin.LEAST_PATIENCE.toNanos()
        && (deadline == null || mostAgeNanos < deadline.timeRemaining(NANOSECONDS))) {
      action.run();
      return;
    }
    socket
        .eventLoop()
        .execute(() -> {
          unpinged.removeIf(waiter -> waiter.call().isCancelled());
          unpinged.add(new Waiter(call, action));
          ping();
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A socket that fails cancels its calls.
  private void ping() {
    ChannelHandlerContext context = socket.pipeline().context(Http2ConnectionHandler.class);
    if (context == null || !pinged.isEmpty() || unpinged.isEmpty()) {
      return;
    }
    var http2 = (Http2ConnectionHandler) context.handler();
    if (!isListening) {
      isListening = true;
      http2.decoder().frameListener(new Answers(http2));
    }
    pinged.addAll(unpinged);
    unpinged.clear();
    pingedNanos = System.nanoTime();
    http2.encoder().writePing(context, /* ack= */ false, PING, context.newPromise());
    socket.flush();
  }

  private void onAnswer() {
    if (pinged.isEmpty()) {
      return;
    }
    List<Waiter> present = pinged.stream().filter(it -> !it.call().isCancelled()).toList();
    pinged.clear();
    sinceNanos = pingedNanos;
    if (System.nanoTime() - pingedNanos < PROMPT_NANOS) {
      present.forEach(waiter -> waiter.call().run(waiter.action()));
    } else {
      unpinged.addAll(0, present);
    }
    ping();
  }

  private final class Answers extends Http2FrameListenerDecorator {
    Answers(Http2ConnectionHandler http2) {
      super(http2.decoder().frameListener());
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long data) throws Http2Exception {
      if (data == PING) {
        onAnswer();
      } else {
        super.onPingAckRead(context, data);
      }
    }
  }
}

package custody.server;

import com.google.protobuf.MessageLite;
import custody.transport.Listener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A stream that a caller has opened to the leader. Its messages are handled on the loop, and a
 * caller that sends faster than that is held back by flow control.
 */
final class Inbound<I extends MessageLite, O extends MessageLite> extends ServerCall.Listener<I>
    implements Consumer<O> {
  private static final int MESSAGE_OVERHEAD_BYTES = 128;
  private static final int MAX_UNREAD_BYTES = 96 << 20;
  private static final Status TOO_MUCH =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "too many large messages at once; try again shortly");

  private static final Status UNPARSED =
      Status.INVALID_ARGUMENT.withDescription(
          "a message does not parse; encode it by the .proto files");

  /** What one kind of stream does. Called on the loop. */
  interface Handler<I> {
    void onMessage(I message);

    /** Why the message ends the stream, unread. */
    default @Nullable Status objection(I message) {
      return null;
    }

    /**
     * Whether the message shows that the caller has read more than it had. A handler that keeps a
     * window full must say so, since the stream's queue may then never be empty.
     */
    default boolean acknowledgesMore(I message) {
      return false;
    }

    /** The caller has sent its last message. The handler ends the stream once it owes nothing. */
    default void onLastMessage(Runnable end) {
      end.run();
    }

    default void onClosed() {}
  }

  private final SiteStateMachine stateMachine;

  /** Runs what the caller causes on the loop, in order. */
  private final Executor events;

  private final ServerCall<I, O> call;
  private final O heartbeat;
  private final Predicate<I> isUnparsed;
  private final Runnable open;
  private final Consumer<Throwable> fail = this::close;
  private final ReadAhead.Share ahead;
  private final Encoder encoder;
  private @Nullable LeaderTerm leaderTerm;
  private @Nullable Handler<I> handler;
  private long unreadBytes;

  Inbound(
      SiteStateMachine stateMachine,
      ServerCall<I, O> call,
      boolean isStandby,
      O heartbeat,
      Predicate<I> isUnparsed,
      BiFunction<LeaderTerm, Consumer<O>, Handler<I>> newHandler) {
    this.stateMachine = stateMachine;
    this.events = new OneAtATime(stateMachine.loop(), System::nanoTime);
    this.call = call;
    this.heartbeat = heartbeat;
    this.isUnparsed = isUnparsed;
    encoder = new Encoder(stateMachine.loop());
    ahead = stateMachine.readAhead().new Share(() -> call.request(1));
    open = () -> open(isStandby, newHandler);
    events.execute(open);
  }

  private void open(boolean isStandby, BiFunction<LeaderTerm, Consumer<O>, Handler<I>> newHandler) {
    leaderTerm = stateMachine.leaderTerm();
    if (leaderTerm == null) {
      // A caller that was turned away now might not ask again for seconds.
      boolean waits = isStandby || stateMachine.isTakingOffice();
      if (!waits || !stateMachine.addStandby(open)) {
        end(call, stateMachine.notLeader());
      }
      return;
    }
    leaderTerm.track(fail);
    handler = newHandler.apply(leaderTerm, this);
    var headers = new Metadata();
    headers.put(Listener.TERM, Long.toString(leaderTerm.term()));
    call.sendHeaders(headers);
    call.request(1);
    accept(heartbeat);
  }

  static void end(ServerCall<?, ?> call, Throwable failure) {
    call.close(
        Status.fromThrowable(failure),
        Objects.requireNonNullElseGet(Status.trailersFromThrowable(failure), Metadata::new));
  }

  /** Sends a message, unless the stream has ended. A caller that stops reading loses the stream. */
  @Override
  public void accept(O message) {
    if (handler == null) {
      return;
    }
    unreadBytes = message.getSerializedSize() + (call.isReady() ? 0 : unreadBytes);
    if (unreadBytes <= MAX_UNREAD_BYTES) {
      encoder.run(message.getSerializedSize(), () -> call.sendMessage(message));
    } else {
      // Later, since the leader that is sending must not be called back.
      stateMachine
          .loop()
          .execute(() ->
              close(
                  Status.RESOURCE_EXHAUSTED
                      .withDescription("the caller is not reading its replies")
                      .asException()));
    }
  }

  @Override
  public void onMessage(I message) {
    boolean isHeartbeat = message.equals(message.getDefaultInstanceForType());
    int bytes = message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
    if (!ahead.onRead(bytes)) {
      events.execute(() -> close(TOO_MUCH.asException()));
      return;
    }
    events.execute(() -> {
      ahead.onTaken(bytes);
      if (handler == null) {
        return;
      }
      Status objection = isUnparsed.test(message) ? UNPARSED : handler.objection(message);
      if (objection != null) {
        close(objection.asException());
      } else if (isHeartbeat) {
        accept(heartbeat);
      } else {
        unreadBytes = handler.acknowledgesMore(message) ? 0 : unreadBytes;
        handler.onMessage(message);
      }
    });
  }

  @Override
  public void onHalfClose() {
    events.execute(() -> {
      if (handler != null) {
        handler.onLastMessage(() -> close(Status.OK.asException()));
      } else if (stateMachine.removeStandby(open)) {
        end(call, stateMachine.notLeader());
      }
    });
  }

  @Override
  public void onCancel() {
    events.execute(this::detach);
  }

  /** This may be all that is said of a stream that the transport has ended. */
  @Override
  public void onComplete() {
    onCancel();
  }

  private void close(Throwable failure) {
    if (handler != null) {
      detach();
      encoder.run(0, () -> end(call, failure));
    }
  }

  private void detach() {
    stateMachine.removeStandby(open);
    Handler<I> last = handler;
    handler = null;
    if (last != null && leaderTerm != null && !leaderTerm.isOver()) {
      leaderTerm.forget(fail);
      last.onClosed();
    }
  }
}

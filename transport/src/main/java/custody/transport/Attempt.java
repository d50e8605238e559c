package custody.transport;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import com.google.protobuf.MessageLite;
import custody.api.Limits;
import custody.transport.coded.CodedLink;
import custody.transport.quic.QuicCall;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A stream to one replica, which may yet be refused. Confined to its stream's thread. */
final class Attempt<O extends MessageLite, I extends MessageLite> {
  interface Events<O extends MessageLite, I extends MessageLite> {
    void onHeard(Attempt<O, I> attempt, I message);

    /** Part of a message has arrived over gRPC, where heartbeats wait behind it. */
    default void onProgress(Attempt<O, I> attempt) {}

    /** The leader is null unless the replica said that it does not lead. */
    void onEnded(Attempt<O, I> attempt, Status status, @Nullable String leader);
  }

  private static final int CREDIT_MESSAGES = 1024;
  private static final int SMALL_BYTES = 64 << 10;

  private final String site;
  final String address;
  final long dialledNanos = System.nanoTime();

  private final Function<Runnable, Connection> dial;
  private final MethodDescriptor<O, I> method;
  private final EventLoop thread;
  private final Events<O, I> events;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private volatile @Nullable Connection connection;
  private final AtomicLong writtenBytes = new AtomicLong();
  private volatile @Nullable ClientCall<O, I> call;
  private long askedNanos = dialledNanos;
  private boolean standby;
  private long term;
  private volatile boolean reached;
  private boolean answered;
  private long answerNanos;
  private boolean closed;

  Attempt(
      String site,
      String address,
      Function<Runnable, Connection> dial,
      MethodDescriptor<O, I> method,
      EventLoop thread,
      Events<O, I> events) {
    this.site = site;
    this.address = address;
    this.dial = dial;
    this.method = method;
    this.thread = thread;
    this.events = events;
  }

  /** Dials and asks, when its turn comes. */
  void start() {
    Pacer.of(thread).add(this::takeTurn);
  }

  /** Puts its turn, if that is still to come, before those of other streams. */
  void hurry() {
    if (awaitsTurn()) {
      Pacer.of(thread).hurry(this::takeTurn);
    }
  }

  boolean awaitsTurn() {
    return connection == null && !closed;
  }

  private boolean takeTurn() {
    if (!awaitsTurn()) {
      return false;
    }
    connection = dial.apply(() -> reached = true);
    ask();
    return true;
  }

  /** As {@link #start}, but a replica that does not lead holds the call until it does. */
  void startAsStandby() {
    standby = true;
    start();
  }

  /** For a connection that is shared, so that there is no handshake to wait for. */
  void startNow(boolean asStandby) {
    standby = asStandby;
    takeTurn();
  }

  /** Opens the stream: at first, and again after each "I do not lead". */
  void ask() {
    if (closed || connection == null) {
      return;
    }
    // From the root context, or the call would end with whichever call happened to cause it.
    var previous = Context.ROOT.attach();
    try {
      call =
          connection
              .calls()
              .newCall(
                  method,
                  CallOptions.DEFAULT.withExecutor(thread).withStreamTracerFactory(new Progress()));
      askedNanos = System.nanoTime();
      var headers = new Metadata();
      if (standby) {
        headers.put(Listener.STANDBY, "1");
      }
      call.start(new Callbacks(), headers);
      call.request(2 * CREDIT_MESSAGES);
    } finally {
      Context.ROOT.detach(previous);
    }
  }

  /** Sends a heartbeat, which a leader returns, in case its acceptance was lost on the way. */
  void prod() {
    if (call != null && call.isReady()) {
      write(method.parseRequest(InputStream.nullInputStream()));
    }
  }

  /** How long the open question has gone unanswered. */
  long waitedNanos(long now) {
    return call == null ? 0 : now - askedNanos;
  }

  boolean reached() {
    return reached;
  }

  boolean isGrpc() {
    return connection instanceof Connection.Grpc;
  }

  /** Null unless it is over QUIC, and connected. Any thread may call this. */
  CodedLink.@Nullable Health health() {
    QuicCall quic = quic();
    return quic == null ? null : quic.health();
  }

  /** As {@link #health}. It counts the messages that are on their way to this thread too. */
  CodedLink.@Nullable Unsent unsent() {
    long unwritten = Math.max(0, bufferedBytes.get() - writtenBytes.get());
    QuicCall quic = quic();
    return quic == null ? null : quic.unsent().plus(unwritten);
  }

  /** As {@link #health}. */
  @Nullable QuicCall quic() {
    ClientCall<O, I> open = call;
    return open == null || isGrpc() ? null : open.getAttributes().get(QuicCall.KEY);
  }

  /** The term in which the replica accepted the stream, or 0. */
  long term() {
    return term;
  }

  /** Whether no cut is in its way: it has got through to the far machine, or awaits its turn. */
  boolean unhindered() {
    return reached || connection == null;
  }

  /** How long the last answer took. Zero for the first, whose time includes the handshake. */
  long answerNanos() {
    return answerNanos;
  }

  /** Makes room for a message, if the buffer is not full. Any thread may call this. */
  boolean reserve(int bytes) {
    // Where small messages overtake a backlog, it must leave them room.
    int shares = bytes <= SMALL_BYTES && !isGrpc() ? 2 : 1;
    if (bufferedBytes.get() >= (long) shares * Limits.MESSAGE_BYTES) {
      return false;
    }
    bufferedBytes.addAndGet(bytes);
    return true;
  }

  void write(O message) {
    if (call != null && !closed) {
      call.sendMessage(message);
      writtenBytes.addAndGet(message.getSerializedSize());
      releaseIfFlushed();
    }
  }

  /** gRPC keeps order, so there the action need not wait. */
  void afterDelivery(Runnable action) {
    QuicCall quic = quic();
    if (quic == null) {
      action.run();
    } else {
      quic.afterDelivery(action);
    }
  }

  /** Has its QUIC link find its rate again, and then runs the action. */
  void afterFreshStart(Runnable action) {
    QuicCall quic = quic();
    if (quic == null) {
      action.run();
    } else {
      quic.afterFreshStart(action);
    }
  }

  void close() {
    closed = true;
    if (connection instanceof Connection.Grpc(var channel)) {
      channel.shutdownNow();
    } else if (call != null) {
      call.cancel(null, null);
    }
  }

  private void releaseIfFlushed() {
    if (call != null && call.isReady()) {
      bufferedBytes.addAndGet(-writtenBytes.getAndSet(0));
    }
  }

  /** Only a tracer sees a message arrive. The socket's thread calls it, which is the stream's. */
  private final class Progress extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long bytes) {
          if (bytes > 0 && !closed) {
            events.onProgress(Attempt.this);
          }
        }
      };
    }
  }

  private final class Callbacks extends ClientCall.Listener<I> {
    private long received;

    /** What has arrived while the leader's release is not known. Null once it is. */
    private @Nullable List<I> held;

    private boolean hasEnded;

    @Override
    public void onHeaders(Metadata headers) {
      term = requireNonNullElse(Longs.tryParse(nullToEmpty(headers.get(Listener.TERM))), 0L);
      // No release before 0.5.0 gets through the handshake of QUIC.
      if (connection instanceof Connection.Grpc(var channel)
          && !Protocol.showsNewRelease(headers)) {
        held = new ArrayList<>();
        Context.ROOT.run(() -> Protocol.askRelease(site, channel, thread, this::onRelease));
      }
    }

    private void onRelease(Status verdict) {
      if (closed || hasEnded) {
        return;
      } else if (!verdict.isOk()) {
        events.onEnded(Attempt.this, verdict, null);
        return;
      }
      List<I> early = requireNonNull(held);
      held = null;
      early.forEach(this::pass);
    }

    @Override
    public void onMessage(I message) {
      // gRPC counts requests down: even Integer.MAX_VALUE is not "for ever".
      if (++received % CREDIT_MESSAGES == 0 && call != null) {
        call.request(CREDIT_MESSAGES);
      }
      pass(message);
    }

    private void pass(I message) {
      if (held != null) {
        held.add(message);
      } else if (!closed) {
        events.onHeard(Attempt.this, message);
      }
    }

    @Override
    public void onReady() {
      releaseIfFlushed();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      hasEnded = true;
      if (!closed) {
        String leader = trailers.get(Listener.LEADER);
        call = null;
        answerNanos = answered ? System.nanoTime() - askedNanos : 0;
        answered |= leader != null;
        events.onEnded(Attempt.this, status, leader);
      }
    }
  }
}

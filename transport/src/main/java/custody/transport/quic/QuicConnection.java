package custody.transport.quic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.carrier.Frame;
import custody.transport.coded.CodedLink;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A connection to a replica, for one streaming call at a time. A call needs an executor. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a connection to close.
public final class QuicConnection extends Channel {
  /** Keeps a firewall's state, and shows that a peer has restarted, since UDP has no reset. */
  private static final int KEEP_ALIVE_SECONDS = 10;

  final Wire wire = new Wire(new Events());

  private final AtomicInteger calls = new AtomicInteger();
  // The rest belong to the UDP thread.
  private io.netty.channel.@Nullable Channel connection;
  private @Nullable Call<?, ?> call;
  private @Nullable Status failure;

  QuicConnection() {}

  @Override
  public <O, I> ClientCall<O, I> newCall(MethodDescriptor<O, I> method, CallOptions options) {
    return new Call<>(method, requireNonNull(options.getExecutor()));
  }

  @Override
  public String authority() {
    return "";
  }

  /** Null until the handshake is done. */
  public CodedLink.@Nullable Health health() {
    return wire.health();
  }

  public void close() {
    Udp.LOOP.execute(() -> fail(Status.CANCELLED));
  }

  /** The connection exists, and its handshake is about to begin. */
  void attach(io.netty.channel.Channel dialling) {
    connection = dialling;
    Future<?> keepAlive =
        Udp.LOOP.scheduleWithFixedDelay(
            () -> wire.keepAlive(SECONDS.toMicros(KEEP_ALIVE_SECONDS) / 2),
            KEEP_ALIVE_SECONDS,
            KEEP_ALIVE_SECONDS,
            SECONDS);
    dialling.closeFuture().addListener(_ -> keepAlive.cancel(false));
    if (failure != null) {
      Udp.LOOP.execute(dialling::close);
    }
  }

  void fail(Status status) {
    if (failure == null) {
      failure = status;
      if (call != null) {
        call.end(status, new Metadata());
      }
      if (connection != null) {
        connection.close();
      }
    }
  }

  private final class Events implements Wire.Owner {
    @Override
    public boolean wantsFrame() {
      return call == null || call.wanted.get() > 0;
    }

    @Override
    public void onFrame(Frame frame) {
      if (call != null && frame.getCall() == call.number) {
        call.onFrame(frame);
      }
    }

    @Override
    public void onReady() {
      if (call != null) {
        call.executor.execute(call.listener::onReady);
      }
    }

    /** An accepted call sits out a cut. Any other is better made again. */
    @Override
    public void onSilence() {
      if ((call == null || !call.isAccepted) && !Udp.isBusy()) {
        fail(Status.UNAVAILABLE.withDescription("it has stopped answering"));
      }
    }

    @Override
    public void onClosed() {
      fail(Status.UNAVAILABLE.withDescription("the connection was closed"));
    }
  }

  private final class Call<O, I> extends ClientCall<O, I> {
    private final MethodDescriptor<O, I> method;
    private final Executor executor;
    private final int number = calls.incrementAndGet();
    private final AtomicInteger wanted = new AtomicInteger();
    private Listener<I> listener = new Listener<>() {};
    private boolean isAccepted;

    Call(MethodDescriptor<O, I> method, Executor executor) {
      this.method = method;
      this.executor = executor;
    }

    @Override
    public void start(Listener<I> listener, Metadata headers) {
      this.listener = listener;
      Udp.LOOP.execute(() -> {
        call = this;
        if (failure != null) {
          end(failure, new Metadata());
        }
      });
      wire.send(
          Frame.newBuilder()
              .setCall(number)
              .setMethod(method.getFullMethodName())
              .putAllMetadata(Frames.toMap(headers)));
    }

    @Override
    public void request(int messages) {
      if (wanted.getAndAdd(messages) == 0) {
        wire.resume();
      }
    }

    @Override
    public boolean isReady() {
      return wire.health() != null && wire.isReady();
    }

    @Override
    public void sendMessage(O message) {
      wire.send(Frames.of(number, requireNonNull(message)));
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
      close();
    }

    @Override
    public void halfClose() {
      throw new UnsupportedOperationException("an end could overtake the messages before it");
    }

    private void onFrame(Frame frame) {
      if (frame.hasStatus()) {
        Status status = Status.fromCodeValue(frame.getStatus());
        end(status.withDescription(frame.getDescription()), Frames.metadataOf(frame));
        return;
      }
      if (!isAccepted) {
        isAccepted = true;
        Metadata headers = Frames.metadataOf(frame);
        executor.execute(() -> listener.onHeaders(headers));
      }
      wanted.decrementAndGet();
      executor.execute(
          () -> listener.onMessage(method.parseResponse(frame.getMessage().newInput())));
    }

    private void end(Status status, Metadata trailers) {
      call = null;
      executor.execute(() -> listener.onClose(status, trailers));
    }
  }
}

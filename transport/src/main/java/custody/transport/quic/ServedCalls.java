package custody.transport.quic;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNull;

import custody.api.carrier.Frame;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.handler.codec.quic.QuicChannel;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The server's end of a connection, which has one call at a time. */
final class ServedCalls implements Wire.Owner {
  final Wire wire = new Wire(this).waitingForPeer();

  private final QuicChannel connection;
  private final Map<String, ServerMethodDefinition<?, ?>> methods;
  private @Nullable Call<?, ?> call;

  ServedCalls(QuicChannel connection, Map<String, ServerMethodDefinition<?, ?>> methods) {
    this.connection = connection;
    this.methods = methods;
  }

  @Override
  public boolean wantsFrame() {
    return call == null || call.wanted.get() > 0;
  }

  @Override
  public void onFrame(Frame frame) {
    if (call == null && !frame.getMethod().isEmpty()) {
      ServerMethodDefinition<?, ?> method = methods.get(frame.getMethod());
      if (method == null || !wire.isReady()) {
        throw new IllegalArgumentException("it calls an unknown method, or reads no answers");
      }
      start(method, frame);
    } else if (call != null && frame.getCall() == call.number) {
      call.onMessage(frame);
    }
  }

  @Override
  public void onReady() {
    if (call != null) {
      call.listener.onReady();
    }
  }

  @Override
  public void onClosed() {
    if (call != null) {
      call.isCancelled = true;
      call.listener.onCancel();
      call = null;
    }
  }

  private <I, O> void start(ServerMethodDefinition<I, O> method, Frame frame) {
    var started = new Call<>(method.getMethodDescriptor(), frame.getCall());
    call = started;
    started.listener = method.getServerCallHandler().startCall(started, Frames.metadataOf(frame));
  }

  private final class Call<I, O> extends ServerCall<I, O> {
    private final MethodDescriptor<I, O> method;
    private final int number;
    private final AtomicInteger wanted = new AtomicInteger();
    private Listener<I> listener = new Listener<>() {};
    private Map<String, String> headers = Map.of();
    private volatile boolean isCancelled;

    Call(MethodDescriptor<I, O> method, int number) {
      this.method = method;
      this.number = number;
    }

    @Override
    public Attributes getAttributes() {
      return Attributes.newBuilder()
          .set(Grpc.TRANSPORT_ATTR_SSL_SESSION, requireNonNull(connection.sslEngine()).getSession())
          .build();
    }

    @Override
    public MethodDescriptor<I, O> getMethodDescriptor() {
      return method;
    }

    @Override
    public void request(int messages) {
      if (wanted.getAndAdd(messages) == 0) {
        wire.resume();
      }
    }

    @Override
    public void sendHeaders(Metadata metadata) {
      headers = Frames.toMap(metadata);
    }

    @Override
    public void sendMessage(O message) {
      wire.send(Frames.of(number, requireNonNull(message)).putAllMetadata(headers));
    }

    @Override
    public boolean isReady() {
      return wire.isReady();
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public void close(Status status, Metadata trailers) {
      Udp.LOOP.execute(() -> {
        if (call == this) {
          call = null;
          listener.onComplete();
        }
      });
      wire.send(
          Frame.newBuilder()
              .setCall(number)
              .setStatus(status.getCode().value())
              .setDescription(nullToEmpty(status.getDescription()))
              .putAllMetadata(Frames.toMap(trailers)));
    }

    private void onMessage(Frame frame) {
      wanted.decrementAndGet();
      listener.onMessage(method.parseRequest(frame.getMessage().newInput()));
    }
  }
}

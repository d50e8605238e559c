package custody.transport;

import com.google.protobuf.MessageLite;
import custody.api.Caller;
import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one call holds in gRPC's buffers, which only a tracer sees as it arrives. The tracer
 * and the listener run on the connection's thread, and the service may answer from any.
 */
final class CallMeter extends ServerStreamTracer {
  private static final Context.Key<CallMeter> OF_CALL = Context.key("meter");

  /** The least that gRPC allocates for a message that it sends. */
  private static final int LEAST_BUFFER_BYTES = 4096;

  private final Buffers buffers;
  private final AtomicLong messagesWanted = new AtomicLong();
  private volatile @Nullable ServerCall<?, ?> call;
  private volatile long unparsedBytes;
  private volatile long unreadBytes;

  /** Null for a stream, and once the call is refused or over. */
  private @Nullable Caller charged;

  private long chargedBytes;
  private boolean refused;
  private volatile @Nullable StreamHeartbeats<?, ?> receipts;

  CallMeter(Buffers buffers) {
    this.buffers = buffers;
  }

  /** An interceptor, for calls whose caller is known. One that comes over QUIC has no meter. */
  static <I, O> ServerCall.Listener<I> attach(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    CallMeter meter = OF_CALL.get();
    return meter == null ? next.startCall(call, headers) : meter.start(call, headers, next);
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(OF_CALL, this);
  }

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes it.
  public void inboundWireSize(long bytes) {
    unparsedBytes += bytes;
    StreamHeartbeats<?, ?> stream = receipts;
    if (stream != null && bytes > 0) {
      stream.onBytes(System.nanoTime());
    }
    if (charged == null) {
      return;
    }
    if (buffers.intake().take(charged, bytes)) {
      chargedBytes += bytes;
    } else {
      refused = true;
      refund();
      Objects.requireNonNull(call)
          .close(
              Status.RESOURCE_EXHAUSTED.withDescription(
                  "too many large requests at once; try again shortly"),
              new Metadata());
    }
  }

  SocketAddress connection() {
    return Objects.requireNonNull(
        Objects.requireNonNull(call).getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
  }

  /** An upper bound. A stream that is not being read may fill its window unseen. */
  long heldBytes() {
    ServerCall<?, ?> open = Objects.requireNonNull(call);
    boolean heldBack = messagesWanted.get() == 0 && !isSingle(open);
    return (heldBack ? Network.WINDOW_BYTES : unparsedBytes) + (open.isReady() ? 0 : unreadBytes);
  }

  private static boolean isSingle(ServerCall<?, ?> call) {
    return call.getMethodDescriptor().getType().clientSendsOneMessage();
  }

  private <I, O> ServerCall.Listener<I> start(
      ServerCall<I, O> raw, Metadata headers, ServerCallHandler<I, O> next) {
    call = raw;
    charged = isSingle(raw) ? Listener.caller() : null;
    var sending = new StreamHeartbeats<>(new Sending<>(raw));
    receipts = sending;
    ServerCall.Listener<I> service = next.startCall(sending, headers);
    buffers.add(this);
    return new Receiving<>(service);
  }

  private void refund() {
    if (charged != null) {
      buffers.intake().giveBack(charged, chargedBytes);
      charged = null;
    }
  }

  private void end() {
    refund();
    buffers.remove(this);
  }

  private final class Sending<I, O> extends SimpleForwardingServerCall<I, O> {
    Sending(ServerCall<I, O> raw) {
      super(raw);
    }

    @Override
    public void request(int messages) {
      messagesWanted.addAndGet(messages);
      super.request(messages);
    }

    @Override
    public void sendMessage(O message) {
      int bytes = message instanceof MessageLite sized ? sized.getSerializedSize() : 0;
      unreadBytes = Math.max(bytes, LEAST_BUFFER_BYTES) + (isReady() ? 0 : unreadBytes);
      super.sendMessage(message);
      buffers.check();
    }
  }

  /** The rest of a refused request may already be here, and must not take effect. */
  private final class Receiving<I> extends SimpleForwardingServerCallListener<I> {
    Receiving(ServerCall.Listener<I> service) {
      super(service);
    }

    @Override
    public void onMessage(I message) {
      unparsedBytes = 0;
      messagesWanted.decrementAndGet();
      if (!refused) {
        super.onMessage(message);
      }
    }

    @Override
    public void onHalfClose() {
      if (!refused) {
        super.onHalfClose();
      }
    }

    @Override
    public void onCancel() {
      end();
      super.onCancel();
    }

    @Override
    public void onComplete() {
      end();
      super.onComplete();
    }
  }
}

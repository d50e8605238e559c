package custody.transport.tcp;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import custody.api.Limits;
import custody.api.carrier.Frame;
import custody.transport.quic.Frames;
import custody.transport.quic.Methods;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Serves the one call that a bulk socket carries, by the services and guards that serve any other.
 * The socket is not read while a message waits for its reader. Used on {@link Tcp#RECEIVING}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the socket.
public final class ReceivingSocket extends Framing {
  private static final int MOST_OPENING_BYTES = 4 << 10;

  /** What all sockets have begun to read, and have not handed on. */
  private static long allHeldBytes;

  private final Methods methods;
  private final SSLSession session;
  private final Queue<ByteBuf> unread = new ArrayDeque<>();
  private @Nullable ChannelHandlerContext own;
  private @Nullable Call<?, ?> call;
  private long heldBytes;
  private long wanted;

  public ReceivingSocket(Methods methods, SSLSession session) {
    this.methods = methods;
    this.session = session;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    own = context;
    context.channel().config().setAllocator(Tcp.BUFFERS);
  }

  @Override
  boolean onLength(int bytes) throws IOException {
    require(
        bytes > 0 && bytes <= (call == null ? MOST_OPENING_BYTES : Limits.MESSAGE_BYTES),
        "a message is empty or too big");
    require(allHeldBytes + bytes <= Tcp.MOST_HELD_BYTES, "there is no room for a message");
    hold(bytes);
    return true;
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    allHeldBytes += bytes;
  }

  @Override
  void onMessage(ByteBuf whole) throws IOException {
    if (call == null) {
      try {
        open(Frame.parseFrom(whole.nioBuffer()));
      } finally {
        free(whole);
      }
    } else {
      unread.add(whole);
      write(Tcp.BUFFERS.directBuffer(Integer.BYTES).writeInt(RECEIPT));
      deliver(call);
    }
  }

  private void free(ByteBuf message) {
    hold(-message.capacity());
    message.release();
  }

  private void open(Frame opening) throws IOException {
    ServerMethodDefinition<?, ?> method = methods.named(opening.getMethod());
    require(method != null, "there is no such method");
    start(requireNonNull(method), Frames.metadataOf(opening));
  }

  private <I, O> void start(ServerMethodDefinition<I, O> method, Metadata headers) {
    var started = new Call<>(method.getMethodDescriptor());
    call = started;
    started.listener = method.getServerCallHandler().startCall(started, headers);
  }

  private <I> void deliver(Call<I, ?> to) throws IOException {
    for (; wanted > 0 && !unread.isEmpty(); wanted--) {
      ByteBuf next = unread.remove();
      try {
        to.listener.onMessage(parse(next, to.method.getRequestMarshaller()));
      } finally {
        free(next);
      }
    }
    requireNonNull(own).channel().config().setAutoRead(unread.isEmpty());
  }

  /** A caller that reads nothing must not fill the memory with answers. */
  private void write(ByteBuf bytes) {
    ChannelHandlerContext context = requireNonNull(own);
    context.writeAndFlush(bytes, context.voidPromise());
    if (!context.channel().isWritable()) {
      abort(context);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    super.handlerRemoved(context);
    while (!unread.isEmpty()) {
      free(unread.remove());
    }
    hold(-heldBytes);
    if (call != null) {
      call.isCancelled = true;
      call.listener.onCancel();
    }
  }

  /** Any thread may call gRPC's methods. */
  private final class Call<I, O> extends ServerCall<I, O> {
    private final MethodDescriptor<I, O> method;
    private Listener<I> listener = new Listener<>() {};
    private volatile boolean isCancelled;

    Call(MethodDescriptor<I, O> method) {
      this.method = method;
    }

    @Override
    public Attributes getAttributes() {
      return Attributes.newBuilder().set(Grpc.TRANSPORT_ATTR_SSL_SESSION, session).build();
    }

    @Override
    public MethodDescriptor<I, O> getMethodDescriptor() {
      return method;
    }

    @Override
    public void request(int messages) {
      Tcp.RECEIVING.execute(() -> {
        wanted += messages;
        try {
          deliver(this);
        } catch (IOException | RuntimeException e) {
          exceptionCaught(requireNonNull(own), e);
        }
      });
    }

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(O message) {
      Tcp.RECEIVING.execute(() -> write(encode((MessageLite) message)));
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    /** The caller learns why from its call on the coded link. */
    @Override
    public void close(Status status, Metadata trailers) {
      Tcp.RECEIVING.execute(() -> abort(requireNonNull(own)));
    }
  }
}

package custody.transport.tcp;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.protobuf.MessageLite;
import custody.api.Limits;
import custody.transport.LossyTcp;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One of a route's sockets. It writes one message at a time, slice by slice. */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the socket.
final class SendingSocket extends Framing {
  /** The kernel takes no more while this much waits, so what it takes is soon on the wire. */
  private static final long UNSENT_BYTES = 32 << 10;

  interface Owner {
    void onRoom();

    void onReceipt(Outgoing message);

    void onAnswer(ByteBuf answer) throws IOException;

    /** The socket still has the messages that are not known to have arrived. */
    void onClosed(SendingSocket socket);
  }

  /** Oldest first. Only the last can be partly written. */
  final Queue<Outgoing> unconfirmed = new ArrayDeque<>();

  long usedNanos = System.nanoTime();
  boolean isAccepted;
  boolean hasDelivered;
  String whyClosed = "the far end closed it";

  private final Owner owner;
  private final MessageLite opening;
  private @Nullable Channel channel;
  private @Nullable Outgoing writing;
  private boolean isFull;

  SendingSocket(Owner owner, MessageLite opening) {
    this.owner = owner;
    this.opening = opening;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel socket = context.channel();
    channel = socket;
    socket.config().setAllocator(Tcp.BUFFERS);
    socket.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BYTES);
    // What it has yet to send when it is closed goes by the coded link, and must not go twice.
    socket.config().setOption(ChannelOption.SO_LINGER, 0);
    LossyTcp.askForBbr(socket);
    socket.closeFuture().addListener(_ -> Tcp.SENDING.execute(() -> owner.onClosed(this)));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess()) {
      context.writeAndFlush(encode(opening), context.voidPromise());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    whyClosed = String.valueOf(Throwables.getRootCause(failure).getMessage());
    super.exceptionCaught(context, failure);
  }

  boolean hasRoom() {
    return isAccepted && !isFull && requireNonNull(channel).isActive();
  }

  /** The message that is partly written, if any is. */
  @Nullable Outgoing writing() {
    return writing;
  }

  void begin(Outgoing message) {
    message.begin();
    writing = message;
    unconfirmed.add(message);
  }

  /** Returns how many it has written. */
  int write(int mostBytes) {
    ByteBuf rest = requireNonNull(writing).encoded();
    int bytes = Math.min(mostBytes, rest.readableBytes());
    ByteBuf slice = rest.readRetainedSlice(bytes);
    writing = rest.isReadable() ? writing : null;
    usedNanos = System.nanoTime();
    isFull = true;
    requireNonNull(channel)
        .writeAndFlush(slice)
        .addListener(done -> {
          isFull = !done.isSuccess();
          owner.onRoom();
        });
    return bytes;
  }

  void close() {
    isAccepted = false;
    ChannelHandlerContext first = requireNonNull(channel).pipeline().firstContext();
    if (first != null) {
      abort(first);
    }
  }

  @Override
  boolean onLength(int bytes) throws IOException {
    if (bytes != RECEIPT) {
      require(bytes >= 0 && bytes <= Limits.JOB_MESSAGE_BYTES, "an answer is too big");
      return true;
    }
    require(
        !unconfirmed.isEmpty() && unconfirmed.element().unwrittenBytes() == 0,
        "a receipt is for nothing");
    hasDelivered = true;
    owner.onReceipt(unconfirmed.remove());
    return false;
  }

  @Override
  void onMessage(ByteBuf whole) throws IOException {
    try {
      if (whole.isReadable()) {
        owner.onAnswer(whole);
      } else {
        isAccepted = true;
        owner.onRoom();
      }
    } finally {
      whole.release();
    }
  }
}

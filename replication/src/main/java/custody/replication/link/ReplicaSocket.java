package custody.replication.link;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.replication.disk.Chunks;
import custody.replication.proto.Frame;
import custody.replication.proto.Hello;
import custody.replication.proto.Member;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a socket between one start of this replica and one start of another. Each frame
 * follows its length. Confined to Raft's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the socket, which is seen.
abstract class ReplicaSocket extends SimpleChannelInboundHandler<ByteBuf> {
  static final Frame PING = Frame.newBuilder().setPing(true).build();
  private static final Frame PONG = Frame.newBuilder().setPong(true).build();
  private static final Frame GOT_PART = Frame.newBuilder().setGotPart(true).build();

  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int PART_BYTES = 1 << 20;

  /** Parts cost three more copies, so a batch of entries or a state of 1 MiB should need none. */
  private static final int MAX_WHOLE_BYTES = 2 * PART_BYTES;

  private static final int MAX_FRAME_BYTES = 32 << 20;
  private static final int MAX_BACKLOG_BYTES = 48 << 20;

  private @Nullable Channel socket;
  private Hello peer = Hello.getDefaultInstance();
  private boolean closed;
  private boolean heard;
  private boolean flushing;
  private boolean hasWholeFrame;
  private ByteString parts = ByteString.EMPTY;

  Member peer() {
    return peer.getFrom();
  }

  /** The random id that the other replica drew when it started. */
  long peerStart() {
    return peer.getStartId();
  }

  boolean isClosed() {
    return closed;
  }

  /** Sends a frame, which may be lost. Closes a socket that the other end has stopped reading. */
  void send(Frame frame) {
    Channel out = socket;
    if (closed || out == null || !out.isActive()) {
      return;
    }
    if (out.bytesBeforeWritable() > MAX_BACKLOG_BYTES) {
      close("it is not reading");
    } else if (LENGTH_BYTES + frame.getSerializedSize() <= MAX_WHOLE_BYTES) {
      write(out, frame);
    } else {
      ByteString rest = Chunks.encode(frame);
      for (; rest.size() > PART_BYTES; rest = rest.substring(PART_BYTES)) {
        write(out, Frame.newBuilder().setPart(rest.substring(0, PART_BYTES)).build());
      }
      write(out, Frame.newBuilder().setLastPart(rest).build());
    }
  }

  /** Whether anything has arrived since the last call. */
  boolean takeHeard() {
    boolean was = heard;
    heard = false;
    return was;
  }

  /** What has been sent goes out first, if the socket has room for it. */
  void close(String reason) {
    if (!closed) {
      closed = true;
      if (socket != null) {
        socket.flush().close();
      }
      onClosed(reason);
    }
  }

  abstract void onHello(Hello hello);

  abstract void onFrame(Frame frame);

  /** Called once, and perhaps from inside {@link #send}. */
  abstract void onClosed(String reason);

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    socket = context.channel();
    var lengths =
        new LengthFieldBasedFrameDecoder(MAX_WHOLE_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES);
    // Otherwise a big frame is copied again each time that it outgrows its buffer.
    lengths.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    context.pipeline().addBefore(context.name(), null, new Progress());
    context.pipeline().addBefore(context.name(), null, lengths);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes)
      throws InvalidProtocolBufferException {
    heard = true;
    if (!closed) {
      // Protobuf would copy the socket's bytes, and then each entry again.
      CodedInputStream in = unsafeWrap(ByteBufUtil.getBytes(bytes)).newCodedInput();
      in.enableAliasing(true);
      take(Frame.parser().parseFrom(in));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    Throwable cause = Throwables.getRootCause(error);
    close(cause.getMessage() == null ? cause.toString() : cause.getMessage());
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    close("the socket has closed");
  }

  private void take(Frame frame) throws InvalidProtocolBufferException {
    hasWholeFrame |= !frame.hasPart();
    if (frame.hasRefusal()) {
      close(frame.getRefusal());
    } else if (!peer.hasFrom()) {
      peer = frame.getHello();
      onHello(peer);
    } else {
      switch (frame.getKindCase()) {
        case PING -> send(PONG);
        case PONG -> {}
        case PART -> gather(frame.getPart());
        case LAST_PART -> {
          ByteString whole = parts.concat(frame.getLastPart());
          parts = ByteString.EMPTY;
          onFrame(Frame.parseFrom(whole));
        }
        default -> onFrame(frame);
      }
    }
  }

  private void gather(ByteString part) {
    parts = parts.concat(part);
    if (parts.size() > MAX_FRAME_BYTES) {
      close("a frame is too big");
    }
  }

  /** The frames of one turn share a packet. */
  private void write(Channel out, Frame frame) {
    int size = frame.getSerializedSize();
    ByteBuf bytes = out.alloc().directBuffer(LENGTH_BYTES + size).writeInt(size);
    try {
      frame.writeTo(CodedOutputStream.newInstance(bytes.nioBuffer(LENGTH_BYTES, size)));
    } catch (IOException e) {
      throw new UncheckedIOException("a frame outgrew its stated size", e);
    }
    out.write(bytes.writerIndex(LENGTH_BYTES + size));
    if (!flushing) {
      flushing = true;
      out.eventLoop()
          .execute(() -> {
            flushing = false;
            out.flush();
          });
    }
  }

  /**
   * Heartbeats are queued behind a big frame, so each read of it is a sign of life to both ends.
   */
  private final class Progress extends ChannelInboundHandlerAdapter {
    private boolean hasBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      hasBytes = true;
      context.fireChannelRead(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (hasBytes && !hasWholeFrame && peer.hasFrom() && !closed) {
        heard = true;
        send(GOT_PART);
        onFrame(GOT_PART);
      }
      hasBytes = false;
      hasWholeFrame = false;
      context.fireChannelReadComplete();
    }
  }
}

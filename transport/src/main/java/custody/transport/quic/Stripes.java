package custody.transport.quic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.unix.UnixChannelOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The receive buffer that a default kernel does not grant. One socket holds 9 ms of a big state,
 * and a collection can take longer. So several sockets share the port, and the kernel deals packets
 * out among them by a number that the sender puts after each.
 *
 * <p>That number also restores their order, since QUIC drops a packet that 128 have overtaken. It
 * is not authenticated, and can do no more than reorder.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails leaves the buffer smaller.
final class Stripes extends ChannelDuplexHandler {
  static final int SOCKETS = 8;
  static final int PACKETS_PER_STRIPE = 32;

  /** Many senders' numbers always look far apart, and must not put the handing on off for ever. */
  private static final int MOST_LOOKS = 2;

  private record Numbered(int number, DatagramPacket packet) {}

  private final Bootstrap sockets;
  private final List<Channel> spares = new ArrayList<>();
  private final List<Numbered> held = new ArrayList<>();
  private int heldAtLastLook;
  private int sent;

  /** The spare sockets are made like these. */
  Stripes(Bootstrap sockets) {
    this.sockets = sockets;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // Only now, so that the port was nobody else's when it was bound.
    context.channel().config().setOption(UnixChannelOption.SO_REUSEPORT, true);
    while (spares.size() < SOCKETS - 1) {
      ChannelFuture bound =
          sockets
              .clone()
              .option(UnixChannelOption.SO_REUSEPORT, true)
              .handler(new Spare(context))
              .bind(context.channel().localAddress());
      spares.add(bound.channel());
    }
    context.fireChannelActive();
  }

  @Override
  public void write(ChannelHandlerContext context, Object packet, ChannelPromise promise) {
    ((DatagramPacket) packet).content().writeInt(sent++);
    context.write(packet, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var packet = (DatagramPacket) message;
    ByteBuf bytes = packet.content();
    if (bytes.readableBytes() <= Integer.BYTES) {
      packet.release();
      return;
    }
    int end = bytes.writerIndex() - Integer.BYTES;
    held.add(new Numbered(bytes.getInt(end), packet));
    bytes.writerIndex(end);
    if (held.size() == 1) {
      context.executor().execute(() -> handOn(context, 0));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    spares.forEach(Channel::close);
    context.close(promise);
  }

  private void handOn(ChannelHandlerContext context, int looks) {
    if (looks < MOST_LOOKS && skipsAStripe()) {
      heldAtLastLook = held.size();
      // Unlike a plain task, a scheduled one waits until the loop has looked at its sockets.
      context.executor().schedule(() -> handOn(context, looks + 1), 0, NANOSECONDS);
      return;
    }
    held.sort(Comparator.comparingInt(Numbered::number));
    for (Numbered next : held) {
      if (context.channel().isActive()) {
        context.fireChannelRead(next.packet());
      } else {
        next.packet().release();
      }
    }
    held.clear();
    heldAtLastLook = 0;
    context.fireChannelReadComplete();
  }

  /** After a stall the loop first reads only the socket that woke it. The others have the rest. */
  private boolean skipsAStripe() {
    for (int i = heldAtLastLook + 1; i < held.size(); i++) {
      if (held.get(i).number() - held.get(i - 1).number() > PACKETS_PER_STRIPE) {
        return true;
      }
    }
    return false;
  }

  private final class Spare extends ChannelInboundHandlerAdapter {
    private final ChannelHandlerContext first;

    Spare(ChannelHandlerContext first) {
      this.first = first;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      SocketChooser.attach(context.channel(), SOCKETS, PACKETS_PER_STRIPE);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object packet) {
      Stripes.this.channelRead(first, packet);
    }
  }
}

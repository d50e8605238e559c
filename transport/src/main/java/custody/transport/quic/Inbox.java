package custody.transport.quic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Packets are handed on a few at a time, and the sockets are emptied in between, so code that has
 * yet to be compiled loses none.
 *
 * <p>The packets that begin a dial wait apart, and not for long, since dialers repeat them. In one
 * line, a process that is short of CPU would begin each handshake for a dialer that has given up.
 */
final class Inbox extends ChannelInboundHandlerAdapter {
  static final int MOST_PACKETS = 4096;
  static final int PACKETS_PER_TURN = 16;
  static final int MOST_HELLOS = 1024;

  /** A dialer then has most of its time left. */
  static final long HELLO_LIFE_NANOS = SECONDS.toNanos(2);

  private record Hello(Object packet, long cameNanos) {}

  private final Queue<Object> packets = new ArrayDeque<>();
  private final Queue<Hello> hellos = new ArrayDeque<>();
  private boolean hasTurn;

  @Override
  public void channelRead(ChannelHandlerContext context, Object packet) {
    if (packet instanceof DatagramPacket datagram && isHello(datagram.content())) {
      hellos.add(new Hello(packet, context.executor().ticker().nanoTime()));
      if (hellos.size() > MOST_HELLOS) {
        ReferenceCountUtil.release(hellos.remove().packet());
      }
    } else if (packets.size() < MOST_PACKETS) {
      packets.add(packet);
    } else {
      ReferenceCountUtil.release(packet);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!hasTurn) {
      handOn(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    packets.forEach(ReferenceCountUtil::release);
    packets.clear();
    hellos.forEach(hello -> ReferenceCountUtil.release(hello.packet()));
    hellos.clear();
    context.fireChannelInactive();
  }

  private void handOn(ChannelHandlerContext context) {
    for (int i = 0; i < PACKETS_PER_TURN && !packets.isEmpty(); i++) {
      context.fireChannelRead(packets.remove());
    }
    handOnHellos(context);
    context.fireChannelReadComplete();
    hasTurn = !packets.isEmpty() || !hellos.isEmpty();
    if (hasTurn) {
      // Unlike a plain task, a scheduled one waits until the loop has looked at its sockets.
      var _ = context.executor().schedule(() -> handOn(context), 0, NANOSECONDS);
    }
  }

  private void handOnHellos(ChannelHandlerContext context) {
    long now = context.executor().ticker().nanoTime();
    while (!hellos.isEmpty() && now - hellos.element().cameNanos() > HELLO_LIFE_NANOS) {
      ReferenceCountUtil.release(hellos.remove().packet());
    }
    for (int i = 0; i < QuicDialer.HELLO_PACKETS && !hellos.isEmpty(); i++) {
      context.fireChannelRead(hellos.remove().packet());
    }
  }

  /**
   * RFC 9000, section 17.2: a long header's sixth byte is the length of the receiver's id. A dialer
   * that has had no answer makes one up, which quiche makes longer than ours.
   */
  private static boolean isHello(ByteBuf packet) {
    return Udp.isOfHandshake(packet)
        && packet.readableBytes() > 5
        && packet.getByte(packet.readerIndex() + 5) != Udp.ID_BYTES;
  }
}

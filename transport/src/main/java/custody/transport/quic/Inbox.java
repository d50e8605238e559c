package custody.transport.quic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Packets are handed on a few at a time, and the sockets are emptied in between, so code that has
 * yet to be compiled loses none. Packets that had to wait then get as much time as the thread gave
 * its other work, or a backlog that it sends would starve them.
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

  private static final long LONGEST_TURN_NANOS = 20_000_000;

  private record Hello(Object packet, long cameNanos) {}

  private final Queue<Object> packets = new ArrayDeque<>();
  private final Queue<Hello> hellos = new ArrayDeque<>();
  private boolean hasTurn;
  private long yieldedNanos;

  @Override
  public void channelRead(ChannelHandlerContext context, Object packet) {
    if (packet instanceof DatagramPacket datagram && Udp.isHello(datagram.content())) {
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
    Ticker clock = context.executor().ticker();
    long beganNanos = clock.nanoTime();
    long owedNanos = hasTurn ? Math.min(beganNanos - yieldedNanos, LONGEST_TURN_NANOS) : 0;
    do {
      for (int i = 0; i < PACKETS_PER_TURN && !packets.isEmpty(); i++) {
        context.fireChannelRead(packets.remove());
      }
    } while (!packets.isEmpty() && clock.nanoTime() - beganNanos < owedNanos);
    handOnHellos(context);
    context.fireChannelReadComplete();
    hasTurn = !packets.isEmpty() || !hellos.isEmpty();
    if (hasTurn) {
      yieldedNanos = clock.nanoTime();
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
}

package custody.transport.quic;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;

/**
 * Lets QUIC's acknowledgements ride on the next datagram. Only its own bookkeeping needs them, yet
 * the codec sends one whenever it hears that a read is complete. So it seldom hears that.
 */
final class DelayedAcks extends ChannelInboundHandlerAdapter {
  static final int SECONDS_AT_MOST = 5;

  private boolean isScheduled;

  @Override
  public void channelRead(ChannelHandlerContext context, Object packet) {
    boolean isHandshake = Udp.isOfHandshake(((DatagramPacket) packet).content());
    context.fireChannelRead(packet);
    if (isHandshake) {
      // Only this ends a handshake, and until then QUIC drops the datagrams that follow it.
      context.fireChannelReadComplete();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!isScheduled) {
      isScheduled = true;
      var _ = context.executor().schedule(() -> acknowledge(context), SECONDS_AT_MOST, SECONDS);
    }
  }

  private void acknowledge(ChannelHandlerContext context) {
    isScheduled = false;
    context.fireChannelReadComplete();
  }
}

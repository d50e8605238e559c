package custody.transport.quic;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Packets are handed on a few at a time, and the sockets are emptied in between, so code that has
 * yet to be compiled loses none.
 */
final class Inbox extends ChannelInboundHandlerAdapter {
  static final int MOST_PACKETS = 4096;
  static final int PACKETS_PER_TURN = 16;

  private final Queue<Object> packets = new ArrayDeque<>();
  private boolean hasTurn;

  @Override
  public void channelRead(ChannelHandlerContext context, Object packet) {
    if (packets.size() < MOST_PACKETS) {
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
    context.fireChannelInactive();
  }

  private void handOn(ChannelHandlerContext context) {
    for (int i = 0; i < PACKETS_PER_TURN && !packets.isEmpty(); i++) {
      context.fireChannelRead(packets.remove());
    }
    context.fireChannelReadComplete();
    hasTurn = !packets.isEmpty();
    if (hasTurn) {
      // Unlike a plain task, a scheduled one waits until the loop has looked at its sockets.
      var _ = context.executor().schedule(() -> handOn(context), 0, NANOSECONDS);
    }
  }
}

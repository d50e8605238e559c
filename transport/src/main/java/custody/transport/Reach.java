package custody.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Reports that a dial has got through to the far machine. Its kernel answers even when its process
 * is slow, so this tells a busy replica from a cut link.
 */
final class Reach extends ChannelInboundHandlerAdapter {
  private final boolean proxied;
  private final Runnable report;

  Reach(boolean proxied, Runnable report) {
    this.proxied = proxied;
    this.report = report;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!proxied) {
      report.run();
    }
    context.fireChannelActive();
  }

  // A proxy says nothing until its own dial has ended.
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    report.run();
    context.pipeline().remove(this);
    context.fireChannelRead(bytes);
  }
}

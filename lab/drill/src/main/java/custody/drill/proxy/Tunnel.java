package custody.drill.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import custody.transport.tcp.Tcp;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers one HTTP CONNECT request as a TCP handshake would, then leaves two {@link Pipe}s. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which is seen.
final class Tunnel extends SimpleChannelInboundHandler<HttpObject> {
  private final Channel caller;
  private final Function<String, @Nullable Way> wayTo;
  private @Nullable Way requested;
  private boolean isBulk;

  private Tunnel(Channel caller, Function<String, @Nullable Way> wayTo) {
    this.caller = caller;
    this.wayTo = wayTo;
  }

  /** Serves a new connection. {@code wayTo} gives null for an address that may not be dialled. */
  static void serve(Channel caller, Function<String, @Nullable Way> wayTo) {
    caller.pipeline().addLast(new HttpRequestDecoder(), new Tunnel(caller, wayTo));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest request && request.method().equals(HttpMethod.CONNECT)) {
      isBulk = Tcp.USER_AGENT.equals(request.headers().get(HttpHeaderNames.USER_AGENT));
      requested = wayTo.apply(request.uri());
      requested = isBulk && requested != null ? requested.withoutImpostor() : requested;
    }
    Way way = requested;
    if (way == null || part.decoderResult().isFailure()) {
      caller
          .writeAndFlush(response(HttpResponseStatus.FORBIDDEN))
          .addListener(ChannelFutureListener.CLOSE);
    } else if (part instanceof LastHttpContent) {
      caller.pipeline().remove(HttpRequestDecoder.class);
      sendSyn(way, way.out().delayNanos(), 0);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
    context.close();
  }

  private void sendSyn(Way way, long delayNanos, int losses) {
    caller.eventLoop().schedule(() -> onSyn(way, losses), delayNanos, NANOSECONDS);
  }

  private void onSyn(Way way, int losses) {
    if (!caller.isActive()) {
      return;
    }
    if (way.swallows(way.out()) || way.swallows(way.back())) {
      sendSyn(way, Link.redialNanos(losses + 1), losses + 1);
      return;
    }
    ChannelFuture dial =
        new Bootstrap()
            .group(caller.eventLoop())
            .channel(caller.getClass())
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(way.destination());
    dial.addListener(_ -> onDialled(way, dial));
  }

  private void onDialled(Way way, ChannelFuture dial) {
    Channel callee = dial.channel();
    var back = new Pipe(way, way.back(), callee, caller);
    if (!dial.isSuccess()) {
      back.send(response(HttpResponseStatus.BAD_GATEWAY));
      back.sendClose();
    } else if (!caller.isActive()) {
      callee.close();
    } else {
      var out = new Pipe(way, way.out(), caller, callee);
      if (isBulk) {
        out.behaveAsBulkTcp();
      }
      caller.pipeline().replace(this, null, out);
      callee.pipeline().addLast(back);
      back.send(response(HttpResponseStatus.OK));
    }
  }

  private static ByteBuf response(HttpResponseStatus status) {
    return Unpooled.copiedBuffer("HTTP/1.1 " + status + "\r\nContent-Length: 0\r\n\r\n", US_ASCII);
  }
}

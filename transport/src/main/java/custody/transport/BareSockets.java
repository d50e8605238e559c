package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.Caller;
import custody.transport.quic.Methods;
import custody.transport.tcp.ReceivingSocket;
import custody.transport.tcp.Tcp;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * TLS sockets with no HTTP/2: those between the replicas of a site, and those that carry bulk
 * between sites. They share gRPC's port, and are told apart by the server name that their handshake
 * asks for.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures travel down the pipeline.
final class BareSockets {
  static final String SIBLING = "sibling.custody.invalid";
  static final String BULK = "bulk.custody.invalid";

  private static final int HELLO_BYTES = 64 << 10;
  private static final long HELLO_MILLIS = SECONDS.toMillis(10);

  /** A cut leaves sockets that never close. A live caller pings far more often than this. */
  private static final int SILENT_SECONDS = 40;

  private BareSockets() {}

  /** The handler may write once the socket is active, and must itself give up on silence. */
  static Channel dial(
      String serverName,
      EventLoop loop,
      SslContext context,
      String address,
      @Nullable InetSocketAddress proxy,
      ChannelHandler handler,
      Runnable onReached) {
    Channel socket = Network.newSocket();
    socket.config().setAllocator(Network.BUFFERS);
    SslHandler tls = context.newHandler(Network.BUFFERS, Network.HANDSHAKES);
    tls.setHandshakeTimeoutMillis(0);
    var parameters = tls.engine().getSSLParameters();
    parameters.setServerNames(List.of(new SNIHostName(serverName)));
    // The certificate names a replica and no host, and the context's trust checks that name.
    parameters.setEndpointIdentificationAlgorithm(null);
    tls.engine().setSSLParameters(parameters);
    socket.pipeline().addLast(new Reach(proxy != null, onReached));
    if (proxy != null) {
      var headers = new DefaultHttpHeaders();
      if (serverName.equals(BULK)) {
        headers.set(HttpHeaderNames.USER_AGENT, Tcp.USER_AGENT);
      }
      socket.pipeline().addLast(new HttpProxyHandler(proxy, headers));
    }
    socket.pipeline().addLast(tls, handler);
    loop.register(socket);
    // Looking a name up blocks.
    Thread.startVirtualThread(() -> connect(socket, address, proxy != null));
    return socket;
  }

  private static void connect(Channel socket, String address, boolean proxied) {
    // A listener that was added after the call could run when a refusal had closed the socket.
    ChannelPromise connected = socket.newPromise();
    connected.addListener(done -> {
      // A socket that has already closed has no handlers left, and they have heard of it.
      if (!done.isSuccess() && socket.isRegistered()) {
        socket.pipeline().fireExceptionCaught(done.cause());
      }
    });
    try {
      var target = Addresses.parse(address);
      socket.connect(
          proxied
              ? InetSocketAddress.createUnresolved(target.getHost(), target.getPort())
              : new InetSocketAddress(target.getHost(), target.getPort()),
          connected);
    } catch (IllegalArgumentException e) {
      socket.pipeline().fireExceptionCaught(e);
    }
  }

  /** Reads the start of an accepted socket's handshake, and keeps the socket or passes it on. */
  static final class Sorter extends AbstractSniHandler<Boolean> {
    private final SslContext context;
    private final Trust trust;
    private final Function<Caller, @Nullable ChannelHandler> siblings;
    private final Methods streams;
    private final Consumer<Channel> others;
    private @Nullable Promise<Boolean> passedOn;

    /** The others get a socket that is not registered, and all its bytes once it is again. */
    Sorter(
        SslContext context,
        Trust trust,
        Function<Caller, @Nullable ChannelHandler> siblings,
        Methods streams,
        Consumer<Channel> others) {
      super(HELLO_BYTES, HELLO_MILLIS);
      this.context = context;
      this.trust = trust;
      this.siblings = siblings;
      this.streams = streams;
      this.others = others;
    }

    @Override
    protected Future<Boolean> lookup(ChannelHandlerContext own, @Nullable String serverName) {
      if (SIBLING.equals(serverName) || BULK.equals(serverName)) {
        return own.executor().newSucceededFuture(true);
      }
      Promise<Boolean> answer = own.executor().newPromise();
      passedOn = answer;
      // The hello's buffer is held until there is an answer.
      own.channel().closeFuture().addListener(_ -> answer.trySuccess(false));
      own.deregister()
          .addListener(_ -> {
            if (own.channel().isActive()) {
              others.accept(own.channel());
            }
          });
      return answer;
    }

    @Override
    public void channelRegistered(ChannelHandlerContext own) throws Exception {
      super.channelRegistered(own);
      if (passedOn != null) {
        passedOn.trySuccess(false);
      }
    }

    @Override
    protected void onLookupComplete(
        ChannelHandlerContext own, @Nullable String serverName, Future<Boolean> isBare) {
      if (Boolean.TRUE.equals(isBare.getNow())) {
        SslHandler tls = context.newHandler(own.alloc(), Network.HANDSHAKES);
        own.pipeline().addLast(tls, new Identify(tls, BULK.equals(serverName)));
      }
      if (!own.isRemoved()) {
        own.pipeline().remove(this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext own, Throwable error) {
      own.close();
    }

    private final class Identify extends ChannelInboundHandlerAdapter {
      private final SslHandler tls;
      private final boolean isBulk;

      /** What was read with the end of the handshake. */
      private final List<Object> early = new ArrayList<>();

      Identify(SslHandler tls, boolean isBulk) {
        this.tls = tls;
        this.isBulk = isBulk;
      }

      /** A resumed session skips the handshake's own check. */
      @Override
      public void userEventTriggered(ChannelHandlerContext own, Object event)
          throws CertificateException {
        if (event instanceof SslHandshakeCompletionEvent done && done.isSuccess()) {
          SSLSession session = tls.engine().getSession();
          if (!isBulk) {
            serve(own, siblings.apply(trust.identifyForRaft(session)));
          } else if (trust.identify(session).role() == Caller.Role.PEER) {
            own.channel().config().setAutoRead(false);
            own.deregister()
                .addListener(_ -> moveAndServe(own, new ReceivingSocket(streams, session)));
          } else {
            own.close();
          }
        }
      }

      /** The listener's thread is the replica's loop, which must not decrypt these bytes. */
      private void moveAndServe(ChannelHandlerContext own, ChannelHandler handler) {
        if (own.channel().isActive()) {
          Tcp.RECEIVING
              .register(own.channel())
              .addListener(moved -> {
                own.channel().config().setAutoRead(true);
                serve(own, moved.isSuccess() ? handler : null);
              });
        }
      }

      private void serve(ChannelHandlerContext own, @Nullable ChannelHandler handler) {
        if (handler == null) {
          own.close();
        } else {
          own.pipeline().addLast(new ReadTimeoutHandler(SILENT_SECONDS), handler);
          early.forEach(own::fireChannelRead);
          early.clear();
          // No silence is timed until a read has ended.
          own.fireChannelReadComplete();
          own.pipeline().remove(this);
        }
      }

      @Override
      public void channelRead(ChannelHandlerContext own, Object bytes) {
        early.add(bytes);
      }

      @Override
      public void handlerRemoved(ChannelHandlerContext own) {
        early.forEach(ReferenceCountUtil::release);
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext own, Throwable error) {
        own.close();
      }
    }
  }
}

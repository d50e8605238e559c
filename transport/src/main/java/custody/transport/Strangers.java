package custody.transport;

import static java.util.Comparator.comparingInt;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.collect.HashMultiset;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the accepted sockets that have shown no certificate, by closing the oldest from the
 * address that has the most. So those who have none cannot keep out a caller who has, however fast
 * they connect from elsewhere.
 */
public final class Strangers {
  private final int most;

  /** Oldest first, each with its caller's address. */
  private final Map<Channel, String> sockets = new LinkedHashMap<>();

  public Strangers(int most) {
    this.most = most;
  }

  /** Call it on the one thread that runs all these sockets, once this one is registered. */
  public void add(Channel socket) {
    sockets.put(socket, addressOf(socket));
    // The socket may have moved to another thread by then.
    EventLoop thread = socket.eventLoop();
    socket
        .closeFuture()
        .addListener(_ -> {
          if (thread.inEventLoop()) {
            sockets.remove(socket);
          } else {
            thread.execute(() -> sockets.remove(socket));
          }
        });
    if (sockets.size() > most) {
      sockets.keySet().removeIf(Strangers::isKnown);
    }
    if (sockets.size() > most) {
      var counts = HashMultiset.create(sockets.values());
      Channel oldest =
          sockets.keySet().stream()
              .reduce(maxBy(comparingInt(it -> counts.count(sockets.get(it)))))
              .orElseThrow();
      sockets.remove(oldest);
      var _ = oldest.close();
    }
  }

  private static String addressOf(Channel socket) {
    return socket.remoteAddress() instanceof InetSocketAddress far ? far.getHostString() : "";
  }

  private static boolean isKnown(Channel socket) {
    var tls = socket.pipeline().get(SslHandler.class);
    return tls != null && tls.handshakeFuture().isSuccess();
  }
}

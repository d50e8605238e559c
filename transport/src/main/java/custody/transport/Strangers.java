package custody.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the accepted sockets that have shown no certificate, by closing the oldest. So those who
 * have none cannot keep out a caller who has.
 */
public final class Strangers {
  private final int most;
  private final SequencedSet<Channel> sockets = new LinkedHashSet<>();

  public Strangers(int most) {
    this.most = most;
  }

  /** Call it on the one thread that runs all these sockets, once this one is registered. */
  public void add(Channel socket) {
    sockets.add(socket);
    socket.closeFuture().addListener(_ -> sockets.remove(socket));
    if (sockets.size() > most) {
      sockets.removeIf(Strangers::isKnown);
    }
    if (sockets.size() > most) {
      var _ = sockets.removeFirst().close();
    }
  }

  private static boolean isKnown(Channel socket) {
    var tls = socket.pipeline().get(SslHandler.class);
    return tls != null && tls.handshakeFuture().isSuccess();
  }
}

package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.Caller;
import io.netty.channel.Channel;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Open sockets, each ended once its far end's certificate is revoked or expires. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a socket to close.
final class Connections implements AutoCloseable {
  private static final int EXPIRY_CHECK_SECONDS = 30;
  private static final int GLANCE_SECONDS = 3;

  private final Credentials credentials;
  private final Directory directory;
  private final Set<Channel> open = ConcurrentHashMap.newKeySet();
  private final Runnable review = this::reviewAll;
  private final Future<?> timer;
  private final Future<?> glanceTimer;
  private X509Certificate own;

  Connections(Credentials credentials, Directory directory) {
    this.credentials = credentials;
    this.directory = directory;
    own = credentials.certificate();
    directory.watch(review);
    timer =
        Network.LOOPS.scheduleWithFixedDelay(
            review, EXPIRY_CHECK_SECONDS, EXPIRY_CHECK_SECONDS, SECONDS);
    glanceTimer =
        Network.LOOPS.scheduleWithFixedDelay(this::glance, GLANCE_SECONDS, GLANCE_SECONDS, SECONDS);
  }

  Channel add(Channel socket) {
    open.add(socket);
    socket.closeFuture().addListener(_ -> open.remove(socket));
    return socket;
  }

  /** Drops the socket from that address, and runs the action once its buffers are free. */
  void drop(SocketAddress remote, Runnable dropped) {
    open.stream()
        .filter(socket -> socket.isRegistered() && remote.equals(socket.remoteAddress()))
        .findAny()
        .ifPresentOrElse(
            socket -> {
              drop(socket);
              // Its handlers hear of the close in a task that follows this one.
              socket
                  .closeFuture()
                  .addListener(_ -> socket.eventLoop().schedule(dropped, 1, MILLISECONDS));
            },
            dropped);
  }

  /** Closes every socket too. */
  @Override
  public void close() {
    directory.unwatch(review);
    timer.cancel(false);
    glanceTimer.cancel(false);
    open.stream().filter(Channel::isRegistered).forEach(Connections::drop);
  }

  /** The addresses of its site's workers that are connected with an outdated certificate. */
  List<String> outdatedWorkers() {
    return open.stream()
        .filter(this::isOutdatedWorker)
        .map(socket -> (InetSocketAddress) socket.remoteAddress())
        .filter(Objects::nonNull)
        .map(InetSocketAddress::getHostString)
        .distinct()
        .toList();
  }

  private boolean isOutdatedWorker(Channel socket) {
    var tls = socket.pipeline().get(SslHandler.class);
    try {
      return tls != null
          && tls.handshakeFuture().isSuccess()
          && directory.trust().isOutdatedWorker(tls.engine().getSession());
    } catch (CertificateException _) {
      // It is locked out already.
      return false;
    }
  }

  private void glance() {
    open.forEach(LossyTcp::adapt);
    if (isWorker() && !own.equals(credentials.certificate())) {
      own = credentials.certificate();
      reviewAll();
    }
  }

  private boolean isWorker() {
    return credentials.caller().role() == Caller.Role.WORKER;
  }

  private void reviewAll() {
    open.forEach(this::review);
  }

  private void review(Channel socket) {
    var tls = socket.pipeline().get(SslHandler.class);
    if (socket instanceof QuicChannel quic) {
      quic.eventLoop().execute(() -> review(quic, quic.sslEngine()));
    } else if (tls != null) {
      tls.handshakeFuture()
          .addListener(done -> review(socket, done.isSuccess() ? tls.engine() : null));
    }
  }

  private void review(Channel socket, @Nullable SSLEngine tls) {
    try {
      if (tls != null && socket.isActive()) {
        directory.trust().identifyForRaft(tls.getSession());
        checkOwn(tls.getSession().getLocalCertificates());
      }
    } catch (CertificateException e) {
      LoggerFactory.getLogger(Connections.class).warn("Closing a connection: {}", e.getMessage());
      drop(socket);
    }
  }

  /**
   * The far end would go on warning of a certificate that has been renewed, or waiting to revoke a
   * worker's. One whose federation file lacks the new authority could not dial again, so it stays.
   */
  private void checkOwn(Certificate @Nullable [] shown) throws CertificateException {
    if (shown != null
        && shown.length > 0
        && shown[0] instanceof X509Certificate old
        && (Trust.expiresSoon(old) || isWorker())
        && !old.equals(credentials.certificate())
        && directory.trust().accepts(credentials)) {
      throw new CertificateException(
          "its certificate of " + credentials.caller() + " has been renewed");
    }
  }

  // From the head of the pipeline: gRPC's own handler would wait for open streams to finish.
  private static void drop(Channel socket) {
    var first = socket.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }
}

package custody.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import custody.api.Caller;
import custody.api.ReplicaInfo;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Directory;
import custody.transport.Listener;
import io.grpc.Status;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.slf4j.LoggerFactory;

/** Serves HTTPS under mutual TLS, with a virtual thread for each request. */
public final class HttpFront implements AutoCloseable {
  private static final int CONNECTIONS = 512;
  private static final int REQUEST_SECONDS = 30;

  static {
    // The JDK's server takes its limits from nowhere else, and reads them once.
    Map.of(
            "jdk.httpserver.maxConnections",
            CONNECTIONS,
            "sun.net.httpserver.maxIdleConnections",
            CONNECTIONS,
            "sun.net.httpserver.maxReqHeaderSize",
            16 << 10,
            "sun.net.httpserver.maxReqTime",
            REQUEST_SECONDS,
            "sun.net.httpserver.maxRspTime",
            JsonCalls.ANSWER_SECONDS + REQUEST_SECONDS,
            // A caller who is still sending would otherwise get a reset in place of the refusal.
            "sun.net.httpserver.drainAmount",
            4 * JsonCalls.BODY_BYTES,
            "sun.net.httpserver.nodelay",
            true)
        .forEach((name, value) -> System.setProperty(name, value.toString()));
  }

  private final HttpsServer server;
  private final Credentials credentials;
  private final Directory directory;
  private final Backend backend;
  private final JsonCalls calls;

  private HttpFront(
      HttpsServer server, Credentials credentials, Directory directory, Backend backend) {
    this.server = server;
    this.credentials = credentials;
    this.directory = directory;
    this.backend = backend;
    this.calls = new JsonCalls(backend);
  }

  /**
   * Listens on the port after the gRPC port, until closed.
   *
   * @throws java.io.UncheckedIOException if that is taken
   */
  public static HttpFront start(
      String grpcAddress, Credentials credentials, Directory directory, Backend backend) {
    String address = Addresses.https(grpcAddress);
    HttpsServer server;
    try {
      server = HttpsServer.create(Addresses.resolve(address), CONNECTIONS);
    } catch (IOException e) {
      throw Listener.cannotListen(address, e);
    }
    var front = new HttpFront(server, credentials, directory, backend);
    server.setHttpsConfigurator(mutualTls(credentials, directory));
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", front::serve);
    server.start();
    return front;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      var response = answer((HttpsExchange) exchange);
      // Skips any unread body now. After the answer, that could swallow the start of the next
      // request into a TLS buffer, which the JDK's server never looks at again.
      exchange.getRequestBody().close();
      response.send(exchange);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Response answer(HttpsExchange exchange) throws IOException, InterruptedException {
    try {
      // On every request, since a connection can outlive the trust in its certificate.
      Caller caller = directory.trust().identify(exchange.getSSLSession());
      return switch (exchange.getRequestURI().getPath()) {
        case "/healthz" -> Response.json(backend.replica());
        case "/readyz" -> readiness(backend.replica());
        case "/metrics" -> Metrics.scrape(caller, backend, credentials);
        default -> calls.answer(caller, exchange);
      };
    } catch (CertificateException e) {
      return Response.error(Status.Code.UNAUTHENTICATED, String.valueOf(e.getMessage()))
          .with("Connection", "close");
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(HttpFront.class).error("An HTTP request failed", e);
      return Response.error(Status.Code.INTERNAL, "the replica failed to answer: see its log");
    }
  }

  private static Response readiness(ReplicaInfo replica) {
    boolean ready =
        replica.getRole() == ReplicaInfo.Role.LEADER
            || (replica.getRole() == ReplicaInfo.Role.FOLLOWER && !replica.getLeader().isEmpty());
    return Response.json(replica).withStatus(ready ? 200 : 503);
  }

  private static HttpsConfigurator mutualTls(Credentials credentials, Directory directory) {
    SSLContext tls;
    try {
      tls = SSLContext.getInstance("TLSv1.3");
      tls.init(
          new KeyManager[] {credentials.keyManager()},
          new TrustManager[] {directory.trust().ofClients()},
          null);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot set up TLS: " + e, e);
    }
    return new HttpsConfigurator(tls) {
      @Override
      public void configure(HttpsParameters connection) {
        var parameters = tls.getDefaultSSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3"});
        parameters.setNeedClientAuth(true);
        connection.setSSLParameters(parameters);
      }
    };
  }
}

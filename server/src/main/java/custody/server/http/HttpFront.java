package custody.server.http;

import static java.util.Objects.requireNonNull;

import custody.api.Caller;
import custody.api.ReplicaInfo;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.Denials;
import custody.transport.Directory;
import io.grpc.Status;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.List;
import javax.net.ssl.SSLException;

/** What a replica serves over HTTPS, under mutual TLS. */
public final class HttpFront implements HttpListener.Handler {
  private final Credentials credentials;
  private final Directory directory;
  private final Backend backend;
  private final JsonCalls calls;
  private final KindCensus census;

  private HttpFront(Credentials credentials, Directory directory, Backend backend) {
    this.credentials = credentials;
    this.directory = directory;
    this.backend = backend;
    this.calls = new JsonCalls(backend);
    this.census = new KindCensus(backend);
  }

  /**
   * Listens on the port after the gRPC port, until closed.
   *
   * @throws java.io.UncheckedIOException if that is taken
   */
  public static HttpListener start(
      String grpcAddress, Credentials credentials, Directory directory, Backend backend) {
    try {
      return new HttpListener(
          Addresses.https(grpcAddress),
          SslContextBuilder.forServer(credentials.keyManager())
              .trustManager(directory.trust().ofClients())
              .clientAuth(ClientAuth.REQUIRE)
              .protocols("TLSv1.3")
              .build(),
          new HttpFront(credentials, directory, backend));
    } catch (SSLException e) {
      throw new IllegalStateException("cannot set up TLS: " + e, e);
    }
  }

  @Override
  public Response answer(HttpCall call) throws IOException, InterruptedException {
    try {
      // On every request, since a connection can outlive the trust in its certificate.
      Caller caller = directory.trust().identify(requireNonNull(call.session()));
      if (caller.role() == Caller.Role.SENDER
          && List.of("/healthz", "/readyz").contains(call.path())) {
        Denials.log(caller + " may not read " + call.path());
        return Response.error(Status.Code.PERMISSION_DENIED, caller + " may only send and query");
      }
      return switch (call.path()) {
        case "/healthz" ->
            Response.json(backend.replica()).withStatus(backend.isHung() ? 503 : 200);
        case "/readyz" -> readiness(backend.replica());
        case "/metrics" -> Metrics.scrape(caller, backend, credentials, census);
        default -> calls.answer(caller, call);
      };
    } catch (CertificateException e) {
      Denials.log(String.valueOf(e.getMessage()));
      return Response.error(Status.Code.UNAUTHENTICATED, String.valueOf(e.getMessage()))
          .with("Connection", "close");
    }
  }

  private Response readiness(ReplicaInfo replica) {
    return Response.json(replica)
        .withStatus(backend.isReady(replica) && !backend.isHung() ? 200 : 503);
  }
}

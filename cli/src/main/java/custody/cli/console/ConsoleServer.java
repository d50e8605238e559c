package custody.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import custody.cli.output.Json;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.server.http.Response;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Serves the console on loopback. It only reads, and only for those who have its {@link Pass}. */
final class ConsoleServer implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final Pattern ASSET = Pattern.compile("/([a-z]+\\.(html|css|js|svg))");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
  // With trusted types and no policy, the browser refuses to turn any string into markup.
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final Pass pass = new Pass();
  private final Overview overview;
  private final Auditor auditor;
  private final HttpServer server;

  ConsoleServer(CustodyClient client, int port) throws IOException {
    overview = new Overview(client);
    auditor = new Auditor(client);
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 0, "/", this::serve);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  String link() {
    return linkWith(pass.key());
  }

  String singleUseLink() {
    return linkWith(pass.issueTicket());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  // A browser sends the fragment to no server. A cookie would go to every port of this host.
  private String linkWith(String secret) {
    return "http://%s:%s/#key=%s".formatted(HOST, server.getAddress().getPort(), secret);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      Response response = path.startsWith("/api/") ? data(path, exchange) : asset(path);
      response.with("Content-Security-Policy", POLICY).send(exchange);
    }
  }

  private Response data(String path, HttpExchange exchange) {
    String offered =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    if (!pass.admits(offered.replaceFirst("^Bearer ", ""))) {
      return Response.error(
          Status.Code.UNAUTHENTICATED, "Open the link that `custody console` printed.");
    }
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "");
    try {
      return switch (path) {
        case "/api/key" -> json(pass.key());
        case "/api/overview" -> json(overview.sites());
        case "/api/lineage" -> json(LineageView.of(auditor.lineage(query)));
        default -> notFound();
      };
    } catch (RuntimeException e) {
      return Response.error(Status.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  private static Response asset(String path) throws IOException {
    var name = ASSET.matcher(path.equals("/") ? "/index.html" : path);
    try (var file =
        name.matches() ? ConsoleServer.class.getResourceAsStream(name.group(1)) : null) {
      return file == null
          ? notFound()
          : Response.of(
              TYPES.get(name.group(2)) + "; charset=utf-8", new String(file.readAllBytes(), UTF_8));
    }
  }

  private static Response json(Object value) {
    return Response.json(Json.text(value));
  }

  private static Response notFound() {
    return Response.error(Status.Code.NOT_FOUND, "There is no such page. Go to /.");
  }
}

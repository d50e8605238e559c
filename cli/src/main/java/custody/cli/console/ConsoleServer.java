package custody.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import custody.cli.job.HistoryRows;
import custody.cli.output.Json;
import custody.client.CustodyException;
import custody.server.http.HttpCall;
import custody.server.http.HttpListener;
import custody.server.http.Response;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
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
  private final Function<String, List<Overview.Reading>> sites;
  private final Function<String, LineageView> lineages;
  private final Function<String, List<HistoryRows.Row>> histories;
  private final HttpListener server;

  /**
   * Starts to listen.
   *
   * @param sites reads every site, given the name of the one to read in detail
   * @param lineages fetches and checks a job's lineage
   * @param histories reads a job's last steps
   */
  ConsoleServer(
      Function<String, List<Overview.Reading>> sites,
      Function<String, LineageView> lineages,
      Function<String, List<HistoryRows.Row>> histories,
      int port) {
    this.sites = sites;
    this.lineages = lineages;
    this.histories = histories;
    server = new HttpListener(HOST + ":" + port, null, this::answer);
  }

  String link() {
    return linkWith(pass.key());
  }

  String singleUseLink() {
    return linkWith(pass.issueTicket());
  }

  @Override
  public void close() {
    server.close();
  }

  // A browser sends the fragment to no server. A cookie would go to every port of this host.
  private String linkWith(String secret) {
    return "http://%s:%s/#key=%s".formatted(HOST, server.port(), secret);
  }

  private Response answer(HttpCall call) throws IOException {
    Response response = call.path().startsWith("/api/") ? data(call) : asset(call.path());
    return response.with("Content-Security-Policy", POLICY);
  }

  private Response data(HttpCall call) {
    if (!pass.admits(call.header("Authorization").replaceFirst("^Bearer ", ""))) {
      return Response.error(
          Status.Code.UNAUTHENTICATED, "Open the link that `custody console` printed.");
    }
    String query = Objects.requireNonNullElse(call.uri().getQuery(), "");
    try {
      return switch (call.path()) {
        case "/api/key" -> json(pass.key());
        case "/api/overview" -> json(sites.apply(query));
        case "/api/lineage" -> json(lineages.apply(query));
        case "/api/history" -> json(historyOrWhyNot(query));
        default -> notFound();
      };
    } catch (RuntimeException e) {
      return Response.error(Status.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** An auditor may not read it, and a job may be out of reach. Neither is the console's fault. */
  private Object historyOrWhyNot(String job) {
    try {
      return histories.apply(job);
    } catch (CustodyException e) {
      return e.code() == Status.Code.PERMISSION_DENIED
          ? "Only an operator of the job's zone can read its steps."
          : String.valueOf(e.getMessage());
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

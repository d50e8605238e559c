package custody.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real Prometheus with the files in deploy/, which scrapes every two seconds. */
final class Prometheus implements AutoCloseable {
  private final String address;
  private final Custody.Running process;

  /** The directory must have {@code auditor/} and {@code targets/}. */
  Prometheus(Path directory, String address) throws IOException {
    this.address = address;
    Files.copy(Custody.ROOT.resolve("deploy/alerts.yml"), directory.resolve("alerts.yml"));
    Files.writeString(
        directory.resolve("prometheus.yml"),
        Files.readString(Custody.ROOT.resolve("deploy/prometheus.yml")).replace("15s", "2s"));
    process =
        Programs.start(
            directory,
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            "--web.listen-address=" + address);
  }

  JsonArray query(String expression) {
    String path = "/api/v1/query?query=" + URLEncoder.encode(expression, UTF_8);
    try (var answer = URI.create("http://" + address + path).toURL().openStream()) {
      return JsonParser.parseString(new String(answer.readAllBytes(), UTF_8))
          .getAsJsonObject()
          .getAsJsonObject("data")
          .getAsJsonArray("result");
    } catch (IOException e) {
      throw new AssertionError("it does not answer yet", e);
    }
  }

  @Override
  public void close() {
    process.close();
  }
}

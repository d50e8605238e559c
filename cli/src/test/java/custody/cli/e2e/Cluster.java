package custody.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import custody.api.Member;
import custody.cli.ConnectionOptions;
import custody.client.CustodyClient;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.keys.SiteKeys;
import custody.transport.Addresses;
import custody.transport.FederationFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import picocli.CommandLine;

/** A cluster of real processes, started by `custody up`. */
public final class Cluster implements AutoCloseable {
  private final Custody custody;
  private final List<Custody.Running> servers = new ArrayList<>();

  private Cluster(Custody custody) {
    this.custody = custody;
  }

  /** Starts a cluster for a test that breaks or reshapes it. Others use {@link Shared}. */
  public static Cluster up(Object... options) {
    try {
      Cluster cluster = empty();
      Result up = cluster.run(Stream.concat(Stream.of("up"), Stream.of(options)).toArray());
      if (up.exitCode() != 0) {
        cluster.close();
        throw new AssertionError(up);
      }
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A directory with no cluster in it yet. */
  static Cluster empty() throws IOException {
    return new Cluster(Custody.in(Files.createTempDirectory("custody-test")));
  }

  /** The command, in a directory where it finds this cluster by itself. */
  public Custody custody() {
    return custody;
  }

  public Result run(Object... args) {
    return custody.run(args);
  }

  public Result ok(Object... args) {
    return custody.ok(args);
  }

  /** Holds `federation.json` and each site's directory, such as `z01/operator`. */
  public Path home() {
    return custody.directory().resolve(".custody");
  }

  /** A path for a test's own file. */
  public Path file(String name) {
    return custody.directory().resolve(name);
  }

  /** A client with every site's operator certificate, which the test must close. */
  public CustodyClient client() {
    var connection = new ConnectionOptions();
    new CommandLine(connection).parseArgs("--home=" + home(), "--timeout=2m");
    return connection.open();
  }

  /** The means to kill and restart processes. Closing it ends those that it started. */
  public LocalCluster processes() {
    return LocalCluster.open(home(), Launcher.likeThisProcess());
  }

  /** Starts a process that `up` does not know, from a directory in the home. */
  public Custody.Running serve(String command, String directory, Object... options) {
    Custody.Running server =
        custody.serve(
            command, home().resolve(directory), home().resolve("federation.json"), options);
    servers.add(server);
    return server;
  }

  /** Calls a replica over HTTPS, as its site's operator. */
  String curl(String site, Member replica, String path, String... options)
      throws IOException, InterruptedException {
    Files.writeString(
        file("authority.pem"),
        FederationFile.readSite(home().resolve(site, SiteKeys.SITE)).getTlsAuthority());
    String operator = ".custody/" + site + "/operator/";
    var command =
        new ArrayList<>(
            List.of(
                "curl",
                "-sS",
                "--noproxy",
                "*",
                "--cacert",
                "authority.pem",
                "--cert",
                operator + "tls.crt",
                "--key",
                operator + "tls.key"));
    command.addAll(List.of(options));
    command.add("https://" + Addresses.https(replica.getAddress()) + path);
    var process =
        new ProcessBuilder(command)
            .directory(custody().directory().toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  /** Waits for assertions to hold. The limit catches a hang; it is no measure of speed. */
  public static void eventually(ThrowingRunnable assertions) {
    Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(200))
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(assertions);
  }

  @Override
  public void close() throws IOException {
    servers.forEach(Custody.Running::close);
    run("down");
    keepLogs();
    MoreFiles.deleteRecursively(custody.directory(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** ./test names a directory in KEPT, which it deletes unless the job fails. */
  private void keepLogs() throws IOException {
    String kept = System.getenv("KEPT");
    if (kept == null) {
      return;
    }
    Path copy = Files.createTempDirectory(Path.of(kept), "cluster");
    copyAll(custody.directory(), "stderr*", copy);
    copyAll(home().resolve("logs"), "*.log", copy);
  }

  private static void copyAll(Path directory, String glob, Path target) throws IOException {
    if (Files.isDirectory(directory)) {
      try (var files = Files.newDirectoryStream(directory, glob)) {
        for (Path file : files) {
          Files.copy(file, target.resolve(directory.relativize(file)));
        }
      }
    }
  }

  /**
   * Gives a Cluster parameter the one cluster that all test classes share: z01 to z03 and a sink.
   * Tests use job ids and labels of their own, and leave every zone open and without a policy.
   */
  public static final class Shared implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == Cluster.class;
    }

    @Override
    public Cluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(Cluster.class, _ -> up(), Cluster.class);
    }
  }
}

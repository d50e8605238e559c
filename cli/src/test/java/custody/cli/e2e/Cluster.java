package custody.cli.e2e;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** A cluster of real processes, started by `custody up`. */
public final class Cluster implements AutoCloseable {
  private final Custody custody;

  private Cluster(Custody custody) {
    this.custody = custody;
  }

  /** Starts a cluster for a test that breaks or reshapes it. Others use {@link Shared}. */
  public static Cluster up(Object... options) {
    try {
      var cluster = new Cluster(Custody.in(Files.createTempDirectory("custody-test")));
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
    run("down");
    MoreFiles.deleteRecursively(custody.directory(), RecursiveDeleteOption.ALLOW_INSECURE);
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

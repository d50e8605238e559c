package custody.cli.e2e;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.awaitility.Awaitility;

/**
 * The home directory of a cluster that an earlier release wrote, and that was killed under traffic.
 * The script {@code upgrade/record} tells its story. Nothing runs until the test calls `up`.
 */
record OldCluster(Cluster cluster, ServerSocket claim) implements AutoCloseable {
  /** Its replicas' ports follow this one. They are in their logs, so tests take turns. */
  private static final int CLAIM_PORT = 7800;

  static OldCluster unpack(String release) throws IOException {
    ServerSocket claim =
        Awaitility.await()
            .atMost(Duration.ofMinutes(15))
            .ignoreExceptionsInstanceOf(IOException.class)
            .until(
                () -> new ServerSocket(CLAIM_PORT, 1, InetAddress.getLoopbackAddress()), _ -> true);
    Cluster cluster = Cluster.empty();
    Path fixture = Custody.ROOT.resolve("cli/src/test/resources/upgrade/" + release + ".zip");
    try (var zip = FileSystems.newFileSystem(fixture);
        var paths = Files.walk(zip.getPath(""))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = cluster.home().resolve(file.toString());
        Files.createDirectories(requireNonNull(copy.getParent()));
        Files.copy(file, copy);
        Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rw-------"));
      }
    }
    return new OldCluster(cluster, claim);
  }

  @Override
  public void close() throws IOException {
    try (claim) {
      cluster.close();
    }
  }
}

package custody.client.worker;

import custody.transport.Directory;
import custody.transport.FederationFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a worker follow replaced replicas and authorities, since a restart would end its epochs. */
final class FederationWatch {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private final Path file;
  private final Directory directory;
  private long readModifiedMs;

  FederationWatch(Path file, Directory directory) {
    this.file = file;
    this.directory = directory;
  }

  /** Learns the sites' newer versions, if the file has changed. */
  void refresh() {
    long modifiedMs = file.toFile().lastModified();
    if (modifiedMs == readModifiedMs) {
      return;
    }
    readModifiedMs = modifiedMs;
    try {
      var federation = FederationFile.read(file);
      federation.getZonesList().forEach(directory::learn);
      directory.learn(federation.getSink());
    } catch (IllegalArgumentException | UncheckedIOException e) {
      LOG.warn("Keeping the federation as it was: {}", e.getMessage());
    }
  }
}

package custody.client.worker;

import custody.api.Shards;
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
      Shards.sitesIn(FederationFile.read(file)).forEach(directory::learn);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      LOG.warn("Keeping the federation as it was: {}", e.getMessage());
    }
  }
}

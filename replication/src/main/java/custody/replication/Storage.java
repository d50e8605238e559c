package custody.replication;

import com.google.common.base.Throwables;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Disk;
import custody.replication.proto.HardState;
import custody.replication.rows.RowStore;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a replica keeps. Damaged data is set aside, and the replica starts blank. */
record Storage(DataDirectory directory, Disk disk, RowStore rows) implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

  static Storage open(Path root, long cacheBytes) throws IOException {
    var directory = new DataDirectory(root);
    try {
      try {
        return read(directory, cacheBytes);
      } catch (CorruptionException e) {
        LOG.error(
            "{}; moving the data to {} and rebuilding it from the other replicas",
            e.getMessage(),
            directory.damaged());
        directory.setAside();
        return read(directory, cacheBytes);
      }
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  /** If the failure shows damage, has the next start set the data aside. */
  void onFailure(Throwable failure) {
    try {
      if (Throwables.getCausalChain(failure).stream()
          .anyMatch(CorruptionException.class::isInstance)) {
        directory.condemn();
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (directory;
        disk) {
      rows.close();
    }
  }

  private static Storage read(DataDirectory directory, long cacheBytes) throws IOException {
    if (directory.isCondemned()) {
      throw new CorruptionException("the last run found " + directory.replica() + " damaged");
    }
    HardState state = Disk.load(directory);
    var rows = new RowStore(directory.replica(), cacheBytes);
    try {
      var disk = new Disk(directory, state, rows.snapshot().getPosition());
      return new Storage(directory, disk, rows);
    } catch (IOException | RuntimeException e) {
      rows.close();
      throw e;
    }
  }
}

package custody.replication;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import custody.replication.disk.DataDirectory;
import custody.replication.rows.Incoming;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A read that fails may be one bad block, or storage that all replicas share and that will recover.
 * So it only ends the replica. The next start sets the data aside if the file still cannot be read,
 * and the others show that they can do without it.
 */
final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);

  private BadSectors() {}

  /** Leaves word of any I/O error for the next start. */
  static void note(DataDirectory directory, Throwable failure) {
    String errors =
        Throwables.getCausalChain(failure).stream()
            .filter(IOException.class::isInstance)
            .map(Throwable::toString)
            .collect(joining("\n"));
    try {
      if (!errors.isEmpty()) {
        directory.noteFailure(errors);
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  /** Call before the data is opened. */
  static void mend(DataDirectory directory, ReplicaConfig config) throws IOException {
    if (directory.stillUnreadableIn(directory.incoming()).isPresent()) {
      Incoming.setAside(directory);
    }
    Optional<String> error = directory.stillUnreadableIn(directory.replica());
    if (error.isPresent()) {
      var inquiry =
          new DiscardCheck(
              config.number(),
              config.members(),
              config.peers(),
              config.thread(),
              DiscardCheck.Purpose.SET_ASIDE);
      if (!inquiry.isGranted()) {
        LOG.error(
            "{}; keeping the data, since another replica is down or being rebuilt too",
            error.get());
        return;
      }
      ReplicaData.setAside(directory, error.get());
    }
    directory.forgetFailure();
  }
}

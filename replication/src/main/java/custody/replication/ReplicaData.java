package custody.replication;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Disk;
import custody.replication.proto.HardState;
import custody.replication.proto.LogRecord;
import custody.replication.rows.RowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that a replica keeps. Damaged data is set aside, and the replica starts blank. */
record ReplicaData(DataDirectory directory, Disk disk, RowStore rows) implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaData.class);

  private static final int FIRST_ENTRIES = 256;

  static ReplicaData open(ReplicaConfig config, StateMachine<?> machine) throws IOException {
    var directory = new DataDirectory(config.directory());
    try {
      BadSectors.mend(directory, config);
      try {
        return read(directory, config, machine);
      } catch (CorruptionException e) {
        setAside(directory, e.toString());
        return read(directory, config, machine);
      }
    } catch (IOException | RuntimeException e) {
      BadSectors.note(directory, e);
      directory.close();
      throw e;
    }
  }

  static void setAside(DataDirectory directory, String reason) throws IOException {
    LOG.error(
        "{}; moving the data to {} and rebuilding it from the other replicas",
        reason,
        directory.damaged());
    directory.setAside(reason);
  }

  /** If the failure shows damage, has the next start set the data aside. */
  void onFailure(Throwable failure) {
    BadSectors.note(directory, failure);
    try {
      if (Throwables.getCausalChain(failure).stream()
          .anyMatch(CorruptionException.class::isInstance)) {
        directory.condemn(failure.toString());
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  /** Once the replica is rebuilt, damaged data saves nothing, and still holds erased values. */
  void eraseDamaged() {
    try {
      directory.eraseDamaged();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot erase " + directory.damaged(), e);
    }
  }

  @Override
  public void close() throws IOException {
    try (directory;
        disk) {
      rows.close();
    }
  }

  /** For a replica that has been removed, and so will never hear what is erased. */
  void erase() throws IOException {
    rows.close();
    directory.eraseAll();
  }

  private static ReplicaData read(
      DataDirectory directory, ReplicaConfig config, StateMachine<?> machine) throws IOException {
    Optional<String> reason = directory.condemnation();
    if (reason.isPresent()) {
      throw new CorruptionException(
          "the last run gave up " + directory.replica() + " (" + reason.get() + ")");
    }
    HardState state = Disk.load(directory, machine.newestFormat());
    checkOwner(state.getOwner().isEmpty() || state.getOwner().equals(config.owner()), config);
    var rows = new RowStore(directory.replica(), config.cacheBytes());
    try {
      var disk = new Disk(directory, state, rows.snapshot().getPosition());
      try {
        if (state.getOwner().isEmpty() && disk.log().last().getIndex() > 0) {
          checkOwner(
              machine.recognises(rows.view(Runnable::run), firstEntries(disk, rows)), config);
        }
        disk.claim(config.owner());
      } catch (RuntimeException e) {
        disk.close();
        throw e;
      }
      rows.shareFilesWith(disk.log());
      return new ReplicaData(directory, disk, rows);
    } catch (IOException | RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  private static List<ByteString> firstEntries(Disk disk, RowStore rows) {
    return LongStream.rangeClosed(rows.snapshot().getPosition().getIndex() + 1, FIRST_ENTRIES)
        .mapToObj(disk.log()::read)
        .filter(Objects::nonNull)
        .filter(LogRecord::hasCommand)
        .map(LogRecord::getCommand)
        .toList();
  }

  private static void checkOwner(boolean isOwn, ReplicaConfig config) {
    checkArgument(
        isOwn,
        "%s holds the data of another site or installation, whose root key is not this one's;"
            + " mount this replica's own data, or empty the directory to have it rebuilt",
        config.directory());
  }
}

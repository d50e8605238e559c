package custody.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The layout of a replica's data directory, which one process holds at a time. */
public final class DataDirectory implements AutoCloseable {
  private final Path root;
  private final FileChannel lock;

  public DataDirectory(Path root) throws IOException {
    this.root = root;
    Durable.createDirectory(root);
    lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("another replica is using " + root + "; stop it first");
    }
  }

  /** Holds the log, the hard state and the rows, so that one rename sets them all aside. */
  public Path replica() {
    return root.resolve("replica");
  }

  public Path damaged() {
    return root.resolve("damaged");
  }

  /** A copy of the rows that is on its way in. It outlives the data that it is to replace. */
  public Path incoming() {
    return root.resolve("incoming");
  }

  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  /** About what deleting {@link #replica} would free. Files may come and go meanwhile. */
  public long replicaBytes() {
    var files = com.google.common.io.Files.fileTraverser().breadthFirst(replica().toFile());
    return Streams.stream(files).mapToLong(File::length).sum();
  }

  Path state() {
    return replica().resolve("state");
  }

  /** The empty file by which {@code init} says that having no data is no loss. */
  Path founding() {
    return root.resolve("founding");
  }

  /** Makes the next start set this data aside. */
  public void condemn() throws IOException {
    Durable.replace(condemned(), new byte[0]);
  }

  public boolean isCondemned() {
    return Files.exists(condemned());
  }

  /** Leaves the replica blank, and keeps the latest damaged data for inspection. */
  public void setAside() throws IOException {
    Durable.delete(founding());
    Durable.delete(damaged());
    Durable.rename(replica(), damaged());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private Path condemned() {
    return replica().resolve("condemned");
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}

package custody.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The layout of a replica's data directory, which one process holds at a time. */
public final class DataDirectory implements AutoCloseable {
  private static final String REPORT = "report.txt";

  /** With the term and vote, and RocksDB's own account of what went wrong. */
  private static final Set<String> EVIDENCE = Set.of(REPORT, "state", "LOG");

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
    finishDrop();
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

  Path state() {
    return replica().resolve("state");
  }

  /** The empty file by which {@code init} says that having no data is no loss. */
  Path founding() {
    return root.resolve("founding");
  }

  /** Makes the next start set this data aside. */
  public void condemn(String reason) throws IOException {
    Durable.replace(condemned(), reason.getBytes(UTF_8));
  }

  /** Why the last run condemned the data, if it did. */
  public Optional<String> condemnation() throws IOException {
    return Files.exists(condemned())
        ? Optional.of(new String(Files.readAllBytes(condemned()), UTF_8))
        : Optional.empty();
  }

  /** Keeps the text of an I/O error, which names its file. */
  public void noteFailure(String error) throws IOException {
    Durable.replace(failure(), error.getBytes(UTF_8));
  }

  public void forgetFailure() throws IOException {
    Durable.delete(failure());
  }

  /** Reads through those of the part's files that the noted error names, and says what fails. */
  public Optional<String> stillUnreadableIn(Path part) throws IOException {
    if (!Files.exists(failure())) {
      return Optional.empty();
    }
    String error = new String(Files.readAllBytes(failure()), UTF_8);
    for (File file : filesIn(part)) {
      if (error.contains(file.getName())) {
        // A file that does not even open, such as for its permissions, is no bad sector.
        try (var channel = FileChannel.open(file.toPath())) {
          try {
            readThrough(channel);
          } catch (IOException e) {
            return Optional.of("cannot read %s: %s".formatted(file, e.getMessage()));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static void readThrough(FileChannel channel) throws IOException {
    var buffer = ByteBuffer.allocate(256 << 10);
    long at = 0;
    while (channel.read(buffer.clear(), at) > 0) {
      at += buffer.position();
    }
  }

  /** Leaves the replica blank, and keeps the latest damaged data with a report on it. */
  public void setAside(String reason) throws IOException {
    Durable.delete(founding());
    Durable.delete(damaged());
    Durable.rename(replica(), damaged());
    var report = new StringBuilder("%s %s%n%n".formatted(Instant.now(), reason));
    for (File file : filesIn(damaged())) {
      var written = Instant.ofEpochMilli(file.lastModified());
      report.append("%s %12d %s%n".formatted(written, file.length(), file));
    }
    Durable.replace(damaged().resolve(REPORT), report.toString().getBytes(UTF_8));
  }

  /** Leaves the replica with no log and no rows. It keeps its hard state, even through a crash. */
  public void dropOutdated() throws IOException {
    Durable.delete(founding());
    Durable.rename(replica(), outdated());
    finishDrop();
  }

  private void finishDrop() throws IOException {
    Path kept = outdated().resolve(state().getFileName());
    if (Files.exists(kept)) {
      Durable.createDirectory(replica());
      Durable.rename(kept, state());
    }
    Durable.delete(outdated());
  }

  /** Deletes all of the damaged data that could hold a row's value. */
  public void eraseDamaged() throws IOException {
    erase(damaged());
  }

  /** The same for all of the data, which nothing may write any more. */
  public void eraseAll() throws IOException {
    for (Path part : List.of(replica(), incoming(), damaged())) {
      erase(part);
    }
  }

  private synchronized void erase(Path part) throws IOException {
    for (File file : filesIn(part)) {
      if (!EVIDENCE.contains(file.getName())) {
        Durable.delete(file.toPath());
      }
    }
  }

  private static List<File> filesIn(Path directory) {
    var files = com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile());
    return Streams.stream(files).filter(File::isFile).sorted().toList();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private Path outdated() {
    return root.resolve("outdated");
  }

  private Path failure() {
    return root.resolve("failure");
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

package custody.server.offsite;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.offsite.Storage;
import custody.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Files in a directory, which may be on NFS. A file is written and synced under a name of its own,
 * and then given its real one by a hard link. The server makes a link atomically, and refuses one
 * whose name is taken, whatever a client has cached. A rename would replace the other file.
 *
 * <p>It never makes the directory itself, so it writes nothing under a mount point.
 */
public final class DirectoryStorage implements Storage {
  private static final String DRAFTS = "drafts";

  /** Deleting a draft too soon only makes its writer try again. */
  private static final Duration DRAFT_LIFE = Duration.ofHours(1);

  private final Path root;
  private volatile boolean swept;

  public DirectoryStorage(Path root) {
    this.root = root;
  }

  @Override
  public boolean create(String name, ByteString contents) throws IOException {
    Path file = root.resolve(name);
    Path folder = requireNonNull(file.getParent());
    makeFolder(folder);
    Path draft = newDraft();
    try {
      Files.write(draft, contents.toByteArray());
      Durable.sync(draft);
      Files.createLink(file, draft);
      Durable.sync(folder);
      return true;
    } catch (FileAlreadyExistsException _) {
      // NFS also says this if it repeats a request that had worked. Callers then find their file.
      return false;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  @Override
  public boolean exists(String name) throws IOException {
    try {
      return Files.size(root.resolve(name)) >= 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public @Nullable ByteString read(String name) throws IOException {
    try {
      return UnsafeByteOperations.unsafeWrap(Files.readAllBytes(root.resolve(name)));
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    Path path = root.resolve(folder);
    try (Stream<Path> files = Files.list(path)) {
      List<String> names = files.map(file -> file.getFileName().toString()).sorted().toList();
      // Whoever made the newest may have died before it synced the folder.
      Durable.sync(path);
      return names;
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private void makeFolder(Path folder) throws IOException {
    if (folder.equals(root) || Files.isDirectory(folder)) {
      return;
    }
    Path parent = requireNonNull(folder.getParent());
    makeFolder(parent);
    try {
      Files.createDirectory(folder);
    } catch (FileAlreadyExistsException _) {
      // Another replica has just made it.
    }
    Durable.sync(parent);
  }

  private Path newDraft() throws IOException {
    Path drafts = root.resolve(DRAFTS);
    makeFolder(drafts);
    if (!swept) {
      deleteOld(drafts);
      swept = true;
    }
    return Files.createTempFile(drafts, "", "");
  }

  /** A crash leaves its draft. */
  private static void deleteOld(Path drafts) throws IOException {
    long beforeMs = Instant.now().minus(DRAFT_LIFE).toEpochMilli();
    try (Stream<Path> left = Files.list(drafts)) {
      for (Path draft : left.filter(it -> it.toFile().lastModified() < beforeMs).toList()) {
        Files.deleteIfExists(draft);
      }
    }
  }
}

package custody.server.offsite;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.offsite.Storage;
import custody.replication.disk.Durable;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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

  interface Opener {
    Closeable open(Path folder) throws IOException;
  }

  private final Path root;
  private final Opener folders;
  private volatile boolean swept;

  @SuppressWarnings("StreamResourceLeak") // The opener's caller closes it.
  public DirectoryStorage(Path root) {
    this(root, Files::newDirectoryStream);
  }

  DirectoryStorage(Path root, Opener folders) {
    this.root = root;
    this.folders = folders;
  }

  @Override
  public boolean create(String name, ByteString contents) throws IOException {
    Path file = root.resolve(name);
    Path folder = requireNonNull(file.getParent());
    makeFolder(folder);
    Path draft = newDraft();
    try {
      // No copy is made of the contents, since a call that hangs would keep it.
      try (OutputStream out = Files.newOutputStream(draft, StandardOpenOption.WRITE)) {
        ByteStreams.copy(contents.newInput(), out);
      }
      Durable.sync(draft);
      link(file, draft);
      Durable.sync(folder);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** NFS says that the name is taken if it repeats a request that had worked. See link(2). */
  static void link(Path file, Path draft) throws IOException {
    try {
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException e) {
      if (!Files.isSameFile(file, draft)) {
        throw e;
      }
    }
  }

  /**
   * NFS caches whether a name exists until it sees the folder change, and opening the folder makes
   * it ask the server. See nfs(5).
   */
  private Path uncached(String name) throws IOException {
    Path file = root.resolve(name);
    try (var _ = folders.open(requireNonNull(file.getParent()))) {
      return file;
    }
  }

  @Override
  public boolean exists(String name) throws IOException {
    try {
      return Files.size(uncached(name)) >= 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public @Nullable ByteString read(String name) throws IOException {
    try {
      return UnsafeByteOperations.unsafeWrap(Files.readAllBytes(uncached(name)));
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
    Path file = root.resolve(name);
    Files.deleteIfExists(file);
    if (!root.equals(file.getParent())) {
      // This fails unless the folder is now empty.
      var _ = requireNonNull(file.getParent()).toFile().delete();
    }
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

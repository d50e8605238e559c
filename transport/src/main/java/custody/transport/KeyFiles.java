package custody.transport;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Small text files, replaced whole and durably, so that a reader never sees half of one. */
public final class KeyFiles {
  private KeyFiles() {}

  public static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          file + " does not exist: check the path, or make it with `custody init`", e);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text: save it as that", e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e, e);
    }
  }

  /**
   * Refuses a file that anyone but its owner may use. A mounted secret belongs to root, which gives
   * it to this process through a group, so that group may read it.
   */
  public static String readSecret(Path file) {
    String text = read(file);
    try {
      String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
      boolean isMounted =
          mode.endsWith("r-----") && isRoots(file) && !isRoots(Path.of("/proc/self"));
      if (!mode.endsWith("------") && !isMounted) {
        throw new IllegalArgumentException(
            "%s is secret, but other users may open it: run `chmod 600 %s`".formatted(file, file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e, e);
    }
    return text;
  }

  private static boolean isRoots(Path file) throws IOException {
    return Files.getAttribute(file, "unix:uid").equals(0);
  }

  public static void write(Path file, String text) {
    replace(file, text, "rw-r--r--");
  }

  public static void writeSecret(Path file, String text) {
    replace(file, text, "rw-------");
  }

  /** Fails if the file exists, so that no key is ever lost to a newer one. */
  public static void createSecret(Path file, String text) {
    try {
      Path draft = draft(file, text, "rw-------");
      try {
        Files.createLink(file, draft);
        Changes.current().add();
      } finally {
        Files.delete(draft);
      }
      sync(parentOf(file));
    } catch (FileAlreadyExistsException e) {
      throw new IllegalArgumentException(file + " exists, and a key is never overwritten", e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }

  public static void rename(Path file, Path to) {
    try {
      boolean isSame =
          Files.isRegularFile(to) && Files.isReadable(to) && Files.mismatch(file, to) < 0;
      Files.move(file, to, ATOMIC_MOVE);
      if (!isSame) {
        Changes.current().add();
      }
      sync(parentOf(to));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + to + ": " + e, e);
    }
  }

  /** Makes a directory that only its owner may enter. */
  public static Path createDirectory(Path directory) {
    try {
      if (!Files.isDirectory(directory)) {
        createDirectory(parentOf(directory));
        Files.createDirectories(directory, mode("rwx------"));
        sync(parentOf(directory));
      }
      return directory;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create " + directory + ": " + e, e);
    }
  }

  /** Sorted by name, and empty if the directory is absent. */
  public static List<Path> list(Path directory) {
    try (var files = Files.list(directory)) {
      return files.sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + directory + ": " + e, e);
    }
  }

  /** Whether it is what a write that was interrupted left behind. */
  public static boolean isDraft(Path file) {
    return file.getFileName().toString().matches("\\.[0-9]+\\.new");
  }

  private static void replace(Path file, String text, String permissions) {
    try {
      rename(draft(file, text, permissions), file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }

  private static Path draft(Path file, String text, String permissions) throws IOException {
    Path draft = Files.createTempFile(parentOf(file), ".", ".new", mode(permissions));
    return Files.writeString(draft, text, WRITE, SYNC);
  }

  /** Otherwise a power cut could undo the making of a key that a roster already lists. */
  private static void sync(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private static Path parentOf(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }

  private static FileAttribute<?> mode(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}

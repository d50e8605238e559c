package custody.drill;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Operations on whole directory trees. */
public final class Directories {
  private Directories() {}

  /** Makes a directory, or accepts an empty one. */
  public static void createEmpty(Path directory) {
    try {
      Files.createDirectories(directory);
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.findAny().isPresent()) {
          throw new DrillException(directory + " is not empty. Delete it, or choose another.");
        }
      }
    } catch (IOException e) {
      throw new DrillException("Cannot make the directory " + directory + ": " + e, e);
    }
  }

  /** Does nothing if it is already gone. */
  public static void delete(Path directory) {
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes {@code target} a copy of {@code source}, which must hold still. */
  static void replace(Path target, Path source) {
    delete(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

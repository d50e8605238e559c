package custody.client.worker;

import com.google.common.collect.MapMaker;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Writes a {@link JarCopy} out as real files, for code that lists a jar or a folder, and so would
 * find nothing behind any other URL. Each call writes again what a cleaner of old files has
 * removed.
 */
final class NamedCopies {
  /** They would not match the manifest that jobs are shown. */
  private static final Pattern SIGNATURES = Pattern.compile("(?i)META-INF/[^/]*\\.(SF|RSA|DSA|EC)");

  private static final Map<JarCopy, Path> PLACES = new MapMaker().weakKeys().makeMap();

  private NamedCopies() {}

  /** A whole jar. */
  static synchronized Path of(JarCopy jar) {
    try {
      Path file = placeOf(jar).resolve(jar.original.getFileName().toString());
      if (!Files.exists(file)) {
        Path part = file.resolveSibling("part");
        try (var zip = new ZipOutputStream(Files.newOutputStream(part))) {
          for (JarEntry entry : jar.entriesAsPacked()) {
            if (!SIGNATURES.matcher(entry.getName()).matches()) {
              zip.putNextEntry(new ZipEntry(entry.getName()));
              zip.write(jar.read(entry));
            }
          }
        }
        Files.move(part, file).toFile().deleteOnExit();
      }
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One of a folder's files, or one of its folders. The rest is written too, as if beside it. */
  static synchronized Path of(JarCopy folder, JarEntry wanted) {
    try {
      Path root = placeOf(folder).resolve("files");
      Path found = root.resolve(wanted.getName()).normalize();
      if (wanted.isDirectory() || !Files.exists(found)) {
        for (JarEntry entry : folder.entriesAsPacked()) {
          writeIfMissing(folder, entry, root);
        }
      }
      return found;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeIfMissing(JarCopy folder, JarEntry entry, Path root) throws IOException {
    Path file = root.resolve(entry.getName()).normalize();
    if (Files.exists(file)) {
      return;
    } else if (entry.isDirectory()) {
      Files.createDirectory(file);
    } else {
      Path part = root.resolveSibling("part");
      try (InputStream in = folder.open(entry)) {
        Files.copy(in, part, StandardCopyOption.REPLACE_EXISTING);
      }
      Files.move(part, file);
    }
    file.toFile().deleteOnExit();
  }

  private static Path placeOf(JarCopy jar) throws IOException {
    Path place = PLACES.get(jar);
    if (place == null || !Files.isDirectory(place)) {
      place = Files.createTempDirectory("custody-jobs");
      place.toFile().deleteOnExit();
      PLACES.put(jar, place);
    }
    return place;
  }
}

package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.Attributes.Name;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A jar as it was when the worker read it. The copy is an open file with no name, so nothing can
 * change it, and it ends with the process. A folder is copied as if it were a jar.
 */
final class JarCopy {
  /** The rest of a manifest differs from one compilation to the next, so no job is shown it. */
  private static final List<Name> SHOWN =
      List.of(
          Name.MULTI_RELEASE,
          Name.SPECIFICATION_TITLE,
          Name.SPECIFICATION_VERSION,
          Name.SPECIFICATION_VENDOR,
          Name.IMPLEMENTATION_TITLE,
          Name.IMPLEMENTATION_VERSION,
          Name.IMPLEMENTATION_VENDOR);

  /** The entry of a folder itself. */
  private static final String ROOT = "./";

  final Path original;

  /** As jobs see it. */
  final Manifest manifest = new Manifest();

  final boolean isFolder;

  /** What its manifest names as its class path. */
  final List<Path> libraries;

  /** Of each entry's name, and of what {@link #open} gives for it. */
  final String hash;

  /** See {@link Fingerprints#former}. */
  final String formerHash;

  private final JarFile file;

  /** Throws {@link IllegalArgumentException} if the file is no jar, or cannot be copied. */
  static JarCopy of(Path jar) {
    return copy(jar, /* isFolder= */ false);
  }

  static JarCopy ofFolder(Path folder) {
    return copy(folder, /* isFolder= */ true);
  }

  private static JarCopy copy(Path jar, boolean isFolder) {
    try {
      Path copy = Files.createTempFile("custody-jobs", ".jar");
      try {
        try (OutputStream out = Files.newOutputStream(copy)) {
          if (isFolder) {
            pack(jar, out);
          } else {
            Files.copy(jar, out);
          }
        }
        int mode = ZipFile.OPEN_READ | ZipFile.OPEN_DELETE;
        return new JarCopy(
            jar,
            isFolder,
            new JarFile(copy.toFile(), /* verify= */ true, mode, JarFile.runtimeVersion()));
      } finally {
        Files.deleteIfExists(copy);
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read %s as a jar (%s): give the path of a built jar, and leave room for its copy in %s"
              .formatted(jar, e, System.getProperty("java.io.tmpdir")),
          e);
    }
  }

  private static void pack(Path folder, OutputStream out) throws IOException {
    try (var zip = new ZipOutputStream(new BufferedOutputStream(out));
        Stream<Path> files = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file : files.toList()) {
        String name = folder.relativize(file).toString().replace(File.separatorChar, '/');
        // Kubernetes keeps a mounted folder's files in a dated one, whose name starts with "..".
        if (name.startsWith("..") || name.equalsIgnoreCase(JarFile.MANIFEST_NAME)) {
          continue;
        }
        if (Files.isDirectory(file)) {
          zip.putNextEntry(new ZipEntry(name.isEmpty() ? ROOT : name + "/"));
        } else if (Files.isRegularFile(file)) {
          zip.putNextEntry(new ZipEntry(name));
          Files.copy(file, zip);
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private JarCopy(Path original, boolean isFolder, JarFile file) throws IOException {
    this.isFolder = isFolder;
    this.original = original;
    this.file = file;
    Attributes all =
        Objects.requireNonNullElseGet(file.getManifest(), Manifest::new).getMainAttributes();
    manifest.getMainAttributes().put(Name.MANIFEST_VERSION, "1.0");
    SHOWN.stream()
        .filter(all::containsKey)
        .forEach(name -> manifest.getMainAttributes().put(name, all.get(name)));
    libraries =
        Splitter.on(CharMatcher.whitespace())
            .omitEmptyStrings()
            .splitToStream(Objects.requireNonNullElse(all.getValue(Name.CLASS_PATH), ""))
            .flatMap(name -> libraryAt(name, original))
            .toList();
    Hasher present = Hashing.sha256().newHasher().putBoolean(file.isMultiRelease());
    Hasher former = Hashing.sha256().newHasher();
    for (JarEntry entry : entries()) {
      byte[] name = entry.getName().getBytes(UTF_8);
      byte[] bytes = read(entry);
      present.putInt(name.length).putBytes(name).putInt(bytes.length).putBytes(bytes);
      if (JarClasses.isCode(entry.getName()) || JarClasses.isCodeOrResource(entry.getName())) {
        former.putBytes(name).putBytes(bytes).putLong(bytes.length);
      }
    }
    hash = present.hash().toString();
    formerHash = former.hash().toString();
  }

  /** Java takes any text for a URL, and only one that ends with a slash for a folder's. */
  private static Stream<Path> libraryAt(String name, Path jar) {
    Stream<Path> path;
    try {
      URI place = jar.toUri().resolve(name);
      path = "file".equals(place.getScheme()) ? Stream.of(Path.of(place)) : Stream.empty();
      name = place.toString();
    } catch (IllegalArgumentException _) {
      path = Stream.of(jar.toAbsolutePath().resolveSibling(name));
    }
    boolean isFolder = name.endsWith("/");
    return path.filter(it -> Files.isDirectory(it) == isFolder);
  }

  /** A folder comes before what it holds. */
  List<JarEntry> entriesAsPacked() {
    return file.stream().toList();
  }

  /** In order of name, with those for every release of Java. */
  List<JarEntry> entries() {
    return file.stream().sorted(comparing(JarEntry::getName)).toList();
  }

  /** All that {@link #find} finds. */
  Stream<String> names() {
    return Stream.concat(file.stream(), file.versionedStream()).map(JarEntry::getName);
  }

  boolean hasFile(String name) {
    JarEntry entry = find(name);
    return entry != null && !entry.isDirectory();
  }

  HashCode hashOf(String name) {
    return Hashing.sha256().hashBytes(read(Objects.requireNonNull(find(name))));
  }

  /** The entry that this release of Java takes for the name. */
  @Nullable JarEntry find(String name) {
    if (!isFolder) {
      return file.getJarEntry(name);
    }
    // A folder's files also go by such names as "./a" and "b/../a".
    Path folder = original.normalize();
    try {
      Path wanted = folder.resolve(name).normalize();
      String plain = folder.relativize(wanted).toString().replace(File.separatorChar, '/');
      return file.getJarEntry(plain.isEmpty() ? ROOT : plain);
    } catch (InvalidPathException _) {
      return null;
    }
  }

  InputStream open(JarEntry entry) throws IOException {
    if (!entry.getName().equalsIgnoreCase(JarFile.MANIFEST_NAME)) {
      return file.getInputStream(entry);
    }
    var shown = new ByteArrayOutputStream();
    manifest.write(shown);
    return new ByteArrayInputStream(shown.toByteArray());
  }

  byte[] read(JarEntry entry) {
    try (InputStream in = open(entry)) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read %s in %s (%s): build that jar again".formatted(entry, original, e), e);
    }
  }
}

package custody.client.worker;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;

/** The entries of jars that share a class loader, which would silently take the first of a name. */
final class JarClasses {
  private static final Pattern ABOUT_THE_JAR =
      Pattern.compile("(?i)META-INF/.*|.*/|.*-info\\.class|(licen[cs]e|notice|readme|about)[^/]*");

  private record Source(String jar, long crc) {}

  private final Predicate<String> compared;
  private final Map<String, Source> byName = new HashMap<>();
  private final Set<Path> followed = new HashSet<>();

  private JarClasses(Predicate<String> compared) {
    this.compared = compared;
  }

  static JarClasses ofCode() {
    return new JarClasses(JarClasses::isCode);
  }

  static JarClasses ofCodeAndResources() {
    return new JarClasses(JarClasses::isCodeOrResource);
  }

  static boolean isCode(String name) {
    return name.endsWith(".class") && !name.endsWith("-info.class");
  }

  static boolean isCodeOrResource(String name) {
    return !ABOUT_THE_JAR.matcher(name).matches();
  }

  /** Throws if an earlier jar has other bytes under one of these names. */
  void add(JarFile jar) {
    for (JarEntry entry : jar.stream().filter(it -> compared.test(it.getName())).toList()) {
      Source first = byName.putIfAbsent(entry.getName(), new Source(jar.getName(), entry.getCrc()));
      if (first != null && first.crc() != entry.getCrc()) {
        throw new IllegalArgumentException(
            "%s and %s have different versions of %s: keep one, or give each its own worker"
                .formatted(first.jar(), jar.getName(), entry.getName()));
      }
    }
  }

  /** Adds the jar, and those that its manifest names. As a loader does, it skips missing ones. */
  void addWithItsLibraries(Path path) throws IOException {
    if (!Files.isRegularFile(path) || !followed.add(path.toRealPath())) {
      return;
    }
    try (var jar = new JarFile(path.toFile())) {
      add(jar);
      Manifest manifest = jar.getManifest();
      String named =
          manifest == null
              ? null
              : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      for (String entry : Splitter.on(' ').omitEmptyStrings().split(named == null ? "" : named)) {
        URI library = path.toUri().resolve(entry);
        if ("file".equals(library.getScheme())) {
          addWithItsLibraries(Path.of(library));
        }
      }
    }
  }
}

package custody.client.worker;

import java.util.HashMap;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** The classes of jars that share a class loader, which would silently take the first of a name. */
final class JarClasses {
  private record Source(String jar, long crc) {}

  private final Map<String, Source> byName = new HashMap<>();

  /** Throws if an earlier jar has other code under one of these names. */
  void add(JarFile jar) {
    for (JarEntry entry : jar.stream().filter(JarClasses::isCode).toList()) {
      Source first = byName.putIfAbsent(entry.getName(), new Source(jar.getName(), entry.getCrc()));
      if (first != null && first.crc() != entry.getCrc()) {
        throw new IllegalArgumentException(
            "%s and %s have different versions of %s: keep one, or give each its own worker"
                .formatted(first.jar(), jar.getName(), entry.getName()));
      }
    }
  }

  private static boolean isCode(JarEntry entry) {
    return entry.getName().endsWith(".class") && !entry.getName().endsWith("-info.class");
  }
}

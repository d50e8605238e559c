package custody.client.worker;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.regex.Pattern;

/** The entries of jars that share a class loader, which would silently take the first of a name. */
final class JarClasses {
  private static final Pattern ABOUT_THE_JAR =
      Pattern.compile("(?i)META-INF/.*|.*/|.*-info\\.class|(licen[cs]e|notice|readme|about)[^/]*");

  private record Source(Path jar, long crc) {}

  private final Predicate<String> compared;
  private final Map<String, Source> byName = new HashMap<>();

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
  void add(JarCopy jar) {
    for (JarEntry entry : jar.entries()) {
      if (!compared.test(entry.getName())) {
        continue;
      }
      Source first = byName.putIfAbsent(entry.getName(), new Source(jar.original, entry.getCrc()));
      if (first != null && first.crc() != entry.getCrc()) {
        throw new IllegalArgumentException(
            "%s and %s have different versions of %s: keep one, or give each its own worker"
                .formatted(first.jar(), jar.original, entry.getName()));
      }
    }
  }
}

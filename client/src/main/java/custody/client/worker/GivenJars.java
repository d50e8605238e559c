package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.stream.Stream;

/** The jars that a worker is given, each read once. It says which of them make up a job's build. */
final class GivenJars {
  /**
   * @param jars where the job looks, in order
   * @param named its own jar, and the libraries that the worker was given
   */
  record JobPath(List<JarCopy> jars, List<JarCopy> named) {}

  /** The jars that declare jobs, with those jobs' classes. */
  final Map<JarCopy, List<String>> declared = new LinkedHashMap<>();

  private final Map<Path, JarCopy> copies = new HashMap<>();
  private final Map<JarCopy, Set<String>> references = new HashMap<>();
  private final List<JarCopy> all;
  private final List<JarCopy> libraries;

  /** Throws {@link IllegalArgumentException} if the jars declare no job, or disagree. */
  GivenJars(List<Path> paths) {
    this.all = paths.stream().map(this::copyOf).toList();
    JarClasses classes = JarClasses.ofCode();
    for (JarCopy jar : all) {
      JarEntry services = jar.find(Jobs.SERVICE_FILE);
      List<String> own = services == null ? List.of() : classesIn(jar.read(services));
      // A jar that declares an earlier one's job has another version of it, and its own classes.
      if (declared.values().stream().allMatch(it -> Collections.disjoint(it, own))) {
        classes.add(jar);
      }
      if (services != null) {
        declared.put(jar, own);
      }
    }
    if (declared.isEmpty()) {
      throw new IllegalArgumentException(
          "no job is declared in %s: list your Job classes in its %s"
              .formatted(paths, Jobs.SERVICE_FILE));
    }
    this.libraries = all.stream().filter(jar -> !declared.containsKey(jar)).toList();
    // With several jars of jobs, nothing says whose a library is.
    checkAgree(
        libraries, declared.size() > 1 ? JarClasses.ofCodeAndResources() : JarClasses.ofCode());
  }

  private JarCopy copyOf(Path jar) {
    return copies.computeIfAbsent(jar.toAbsolutePath().normalize(), _ -> JarCopy.of(jar));
  }

  private static List<String> classesIn(byte[] serviceFile) {
    return new String(serviceFile, UTF_8)
        .lines()
        .map(line -> line.replaceFirst("#.*", "").strip())
        .filter(line -> !line.isEmpty())
        .toList();
  }

  void checkAgree(List<JarCopy> jars, JarClasses entries) {
    withTheirLibraries(jars).forEach(entries::add);
  }

  JobPath pathOf(JarCopy jar) {
    List<JarCopy> named = Stream.concat(Stream.of(jar), libraries.stream()).toList();
    if (declared.size() == 1) {
      return new JobPath(withTheirLibraries(all), named);
    }
    // A library that is named before the jar may be meant to override it, or to serve another.
    for (JarCopy earlier : all.subList(0, all.indexOf(jar))) {
      if (libraries.contains(earlier)) {
        checkAgree(List.of(earlier, jar), JarClasses.ofCodeAndResources());
      }
    }
    return new JobPath(withJarsOfJobsThatTheyUse(jar, named), named);
  }

  /**
   * Another job's jar joins the build only if it has a file that the build's code names and lacks.
   * Otherwise one kind's new jar would change the fingerprint of every other.
   */
  private List<JarCopy> withJarsOfJobsThatTheyUse(JarCopy jar, List<JarCopy> named) {
    List<String> own = requireNonNull(declared.get(jar));
    var others = new ArrayList<>(declared.keySet());
    others.removeIf(it -> it.equals(jar) || !Collections.disjoint(declared.get(it), own));
    var chosen = new ArrayList<>(named);
    while (true) {
      List<JarCopy> path = withTheirLibraries(chosen);
      JarCopy used =
          others.stream()
              .filter(other -> completes(withTheirLibraries(List.of(other)), path))
              .findFirst()
              .orElse(null);
      if (used == null) {
        return path;
      }
      others.remove(used);
      chosen.add(used);
    }
  }

  private boolean completes(List<JarCopy> other, List<JarCopy> path) {
    return path.stream()
        .flatMap(jar -> references.computeIfAbsent(jar, GivenJars::filesNamedIn).stream())
        .anyMatch(file ->
            has(other, file)
                && !has(path, file)
                && Job.class.getClassLoader().getResource(file) == null);
  }

  private static boolean has(List<JarCopy> jars, String file) {
    return jars.stream()
        .flatMap(jar -> Stream.ofNullable(jar.find(file)))
        .anyMatch(entry -> !entry.isDirectory());
  }

  private static Set<String> filesNamedIn(JarCopy jar) {
    var files = new HashSet<String>();
    for (JarEntry entry : jar.entries()) {
      if (JarClasses.isCode(entry.getName())) {
        try {
          for (PoolEntry constant : ClassFile.of().parse(jar.read(entry)).constantPool()) {
            if (constant instanceof ClassEntry named) {
              files.add(named.asInternalName() + ".class");
            } else if (constant instanceof StringEntry text) {
              files.addAll(filesMeantBy(text.stringValue(), entry.getName()));
            }
          }
        } catch (IllegalArgumentException _) {
          // No loader can define it either, so it needs nothing.
        }
      }
    }
    return files;
  }

  /** As the name of a resource, of a class or of a bundle. */
  private static List<String> filesMeantBy(String text, String inClass) {
    String slashed = text.replace('.', '/');
    return List.of(
        text.startsWith("/") ? text.substring(1) : text,
        inClass.substring(0, inClass.lastIndexOf('/') + 1) + text,
        slashed + ".class",
        slashed + ".properties");
  }

  /** Each is followed by the jars that its manifest names. As Java does, it skips missing ones. */
  private List<JarCopy> withTheirLibraries(Collection<JarCopy> jars) {
    var found = new LinkedHashSet<JarCopy>();
    jars.forEach(jar -> addWithItsLibraries(jar, found));
    return List.copyOf(found);
  }

  private void addWithItsLibraries(JarCopy jar, Set<JarCopy> found) {
    if (found.add(jar)) {
      jar.libraries.stream()
          .filter(Files::isRegularFile)
          .forEach(library -> addWithItsLibraries(copyOf(library), found));
    }
  }
}

package custody.client.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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
import java.util.Optional;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The jars that a worker is given, each read once. It says which of them make up a job's build. */
final class GivenJars {
  private static final Logger LOG = LoggerFactory.getLogger(GivenJars.class);

  /** The jars that declare jobs, with those jobs' classes. */
  final Map<JarCopy, List<String>> declared = new LinkedHashMap<>();

  private final Map<Path, JarCopy> copies = new HashMap<>();
  private final Map<JarCopy, Set<String>> references = new HashMap<>();
  private final Set<Path> notJars = new HashSet<>();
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
    withTheirLibraries(jars).stream().filter(it -> !it.isFolder).forEach(entries::add);
  }

  JobPath pathOf(JarCopy jar) {
    List<JarCopy> named = Stream.concat(Stream.of(jar), libraries.stream()).toList();
    if (declared.size() == 1) {
      return new JobPath(withTheirLibraries(all), named, List.of(), List.of(), Set.of());
    }
    // A library that is named before the jar may be meant to override it, or to serve another.
    for (JarCopy earlier : all.subList(0, all.indexOf(jar))) {
      if (libraries.contains(earlier)) {
        checkAgree(List.of(earlier, jar), JarClasses.ofCodeAndResources());
      }
    }
    List<String> own = requireNonNull(declared.get(jar));
    var otherKinds = new ArrayList<JarCopy>();
    var otherVersions = new ArrayList<JarCopy>();
    declared.forEach((other, classes) -> {
      if (Collections.disjoint(classes, own)) {
        otherKinds.add(other);
      } else if (!other.equals(jar)) {
        otherVersions.add(other);
      }
    });
    List<JarCopy> path = withThoseThatTheyUse(named, otherKinds);
    List<JarCopy> leftOut = beside(path, otherVersions);
    return new JobPath(path, named, beside(path, otherKinds), leftOut, missedIn(leftOut, path));
  }

  /**
   * A version reads the same beside others as it does alone. Release 0.5.0 served it their files
   * too, and nothing says whether it relied on that. Any provider counts, since the JDK and the
   * worker's libraries load services that the build does not name.
   */
  private Set<String> missedIn(List<JarCopy> otherVersions, List<JarCopy> path) {
    var missed = new HashSet<String>();
    for (JarCopy other : otherVersions) {
      List<String> files =
          Stream.concat(filesNamedBy(path), other.names().filter(NamedFiles::isService))
              .filter(file -> adds(other, file, path))
              .distinct()
              .sorted()
              .toList();
      if (!files.isEmpty()) {
        LOG.warn(
            "The build of {} gets nothing from {}, though release 0.5.0 gave it {}. If its jobs need that, add it to the build. If only 0.5.0 has accepted the build, it runs no job until `custody code accept`",
            path.getFirst().original,
            other.original,
            files);
      }
      missed.addAll(files);
    }
    return missed;
  }

  private List<JarCopy> beside(List<JarCopy> path, List<JarCopy> jars) {
    return withTheirLibraries(jars).stream().filter(it -> !path.contains(it)).toList();
  }

  /**
   * Another job's jar joins the build only if it has a file that the build's code names and lacks.
   * Otherwise one kind's new jar would change the fingerprint of every other.
   */
  private List<JarCopy> withThoseThatTheyUse(List<JarCopy> named, List<JarCopy> others) {
    var used = new HashSet<JarCopy>();
    List<JarCopy> path = withTheirLibraries(named);
    for (int i = 0; i < others.size(); i++) {
      JarCopy other = others.get(i);
      Optional<String> file = fileFor(path, beside(path, List.of(other)));
      if (file.isPresent()) {
        LOG.info(
            "The build of {} includes {}, since its code names {}",
            named.getFirst().original,
            other.original,
            file.get());
        used.add(other);
        path =
            withTheirLibraries(
                Stream.concat(named.stream(), others.stream().filter(used::contains)).toList());
        i = -1; // Its code may name a file of one that was passed over.
      }
    }
    return path;
  }

  private Optional<String> fileFor(List<JarCopy> path, List<JarCopy> other) {
    return filesNamedBy(path)
        .filter(file -> other.stream().anyMatch(jar -> adds(jar, file, path)))
        .findFirst();
  }

  private Stream<String> filesNamedBy(List<JarCopy> path) {
    return path.stream().flatMap(jar -> references.computeIfAbsent(jar, NamedFiles::in).stream());
  }

  /** A service's providers are taken from every jar, and any other file from the first. */
  private static boolean adds(JarCopy jar, String file, List<JarCopy> path) {
    if (!jar.hasFile(file)) {
      return false;
    }
    Stream<JarCopy> having = path.stream().filter(it -> it.hasFile(file));
    return NamedFiles.isService(file)
        ? having.noneMatch(it -> it.hashOf(file).equals(jar.hashOf(file)))
        : having.findAny().isEmpty() && Job.class.getClassLoader().getResource(file) == null;
  }

  /** Each is followed by what its manifest names. As Java does, it skips what is missing. */
  private List<JarCopy> withTheirLibraries(Collection<JarCopy> jars) {
    var found = new LinkedHashSet<JarCopy>();
    jars.forEach(jar -> addWithItsLibraries(jar, found));
    return List.copyOf(found);
  }

  private void addWithItsLibraries(JarCopy jar, Set<JarCopy> found) {
    if (found.add(jar)) {
      for (Path library : jar.libraries) {
        if (Files.isRegularFile(library)) {
          libraryAt(library).ifPresent(it -> addWithItsLibraries(it, found));
        } else if (Files.isDirectory(library) && isCopied(library, jar)) {
          found.add(copies.computeIfAbsent(library.normalize(), JarCopy::ofFolder));
        }
      }
    }
  }

  /** Build tools list files such as a .pom or a .so beside the jars, and Java skips those. */
  private Optional<JarCopy> libraryAt(Path file) {
    try {
      return notJars.contains(file) ? Optional.empty() : Optional.of(copyOf(file));
    } catch (IllegalArgumentException e) {
      if (!(e.getCause() instanceof ZipException)) {
        throw e;
      }
      LOG.warn("A manifest's Class-Path names {}, which is no jar, so it is left out", file);
      notJars.add(file);
      return Optional.empty();
    }
  }

  /** The folder that jars are deployed to, as in {@code Class-Path: .}, has logs and other jobs. */
  private boolean isCopied(Path folder, JarCopy namedBy) {
    return Stream.concat(Stream.of(namedBy), all.stream())
        .noneMatch(jar -> jar.original.toAbsolutePath().normalize().startsWith(folder.normalize()));
  }
}

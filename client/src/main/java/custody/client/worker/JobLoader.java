package custody.client.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.jar.JarEntry;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * J4: a class path with a job's jars first, and the worker's own libraries after them. Those are
 * loaded afresh, so that they too link against the job's versions. Of the job's jars it serves just
 * what it has hashed. If the job asks for a file that lies beside its build, the step fails.
 */
final class JobLoader extends URLClassLoader {
  /**
   * What passes between a worker and its jobs: the interface, states, effects and log lines.
   * Protobuf's utilities link only against their own release of its core.
   */
  private static final Pattern SHARED =
      Pattern.compile("(custody|org\\.slf4j|com\\.google\\.protobuf)\\..*");

  private static final ClassLoader WORKERS = Job.class.getClassLoader();

  static {
    registerAsParallelCapable();
  }

  final Fingerprints fingerprints;

  private final JobPath path;
  private final UnaryOperator<byte[]> rewriting;

  /** By each jar of the build, the folders that its manifest names and that were not copied. */
  private final ListMultimap<JarCopy, Path> folders = ArrayListMultimap.create();

  /** It stays, since the job's code may have kept what it made of the lack. */
  private volatile @Nullable String refusal;

  JobLoader(JobPath path) {
    this(path, Fingerprints.of(path), UnaryOperator.identity());
  }

  private JobLoader(JobPath path, Fingerprints fingerprints, UnaryOperator<byte[]> rewriting) {
    super("jobs", urls(workersLibraries()), getPlatformClassLoader());
    this.path = path;
    this.fingerprints = fingerprints;
    this.rewriting = rewriting;
    List<Path> copied = path.jars().stream().map(jar -> jar.original).toList();
    for (JarCopy jar : path.jars()) {
      jar.libraries.stream()
          .filter(it -> Files.isDirectory(it) && !copied.contains(it.normalize()))
          .forEach(folder -> folders.put(jar, folder));
    }
  }

  /** See {@link QueryCode}. */
  JobLoader copyForQueries() {
    return new JobLoader(path, fingerprints, StopChecks::addedTo);
  }

  /**
   * Once the job's code has been refused a file, none of its results may be used. It may have
   * caught the error, as {@code ResourceBundle} does, and would then pay by a default.
   */
  static @Nullable String refusalOf(Job job) {
    return job.getClass().getClassLoader() instanceof JobLoader loader ? loader.refusal : null;
  }

  private static Stream<Path> workersLibraries() {
    return Splitter.on(File.pathSeparatorChar)
        .omitEmptyStrings()
        .splitToStream(System.getProperty("java.class.path", ""))
        .map(Path::of);
  }

  private static URL[] urls(Stream<Path> paths) {
    return paths.map(JobLoader::url).toArray(URL[]::new);
  }

  private static URL url(Path path) {
    try {
      return path.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** A program that embeds a worker may have libraries that are not on its class path. */
  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    boolean isShared = SHARED.matcher(name).matches();
    try {
      return isShared ? WORKERS.loadClass(name) : define(name);
    } catch (ClassNotFoundException _) {
      try {
        return isShared ? define(name) : WORKERS.loadClass(name);
      } catch (ClassNotFoundException e) {
        refuseIfBeside(fileOf(name));
        throw e;
      }
    }
  }

  private static String fileOf(String className) {
    return className.replace('.', '/') + ".class";
  }

  private Class<?> define(String name) throws ClassNotFoundException {
    JarCopy jar = firstHaving(fileOf(name));
    if (jar == null) {
      return super.findClass(name);
    }
    JarEntry entry = requireNonNull(jar.find(fileOf(name)));
    byte[] bytes = rewriting.apply(jar.read(entry));
    definePackageOf(name, jar);
    var source = new CodeSource(url(jar.original), entry.getCodeSigners());
    return defineClass(name, bytes, 0, bytes.length, source);
  }

  private synchronized void definePackageOf(String className, JarCopy jar) {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    if (!name.isEmpty() && getDefinedPackage(name) == null) {
      definePackage(name, jar.manifest, null);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    JarCopy jar = firstHaving(name);
    URL found = jar == null ? super.findResource(name) : urlOf(jar, name);
    if (found == null) {
      refuseIfBeside(name);
      refuseIfListed(name);
    }
    return found;
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    List<JarCopy> having = path.having(name);
    refuseIfInFolderOf(path.jars(), name, having);
    refuseIfIn(path.otherKinds(), name, having);
    if (having.isEmpty()) {
      refuseIfBeside(name);
    }
    refuseIfListed(name);
    var found = new ArrayList<>(having.stream().map(jar -> urlOf(jar, name)).toList());
    super.findResources(name).asIterator().forEachRemaining(found::add);
    return Collections.enumeration(found);
  }

  /** Code that scans a class path goes by these. */
  @Override
  public URL[] getURLs() {
    refuseIfInFolderOf(path.jars(), "", List.of());
    refuseIfLeftOutUnder("");
    Stream<URL> build =
        path.jars().stream()
            .map(it -> it.isFolder ? urlOf(it, "") : named(() -> NamedCopies.of(it)));
    return Stream.concat(build, Stream.of(super.getURLs())).toArray(URL[]::new);
  }

  /** What a job may want to list or to open as a file gets an ordinary URL. */
  private URL urlOf(JarCopy jar, String name) {
    JarEntry entry = requireNonNull(jar.find(name));
    if (jar.isFolder) {
      return named(() -> NamedCopies.of(jar, entry));
    } else if (!entry.isDirectory()) {
      return JarUrls.of(jar, name);
    }
    try {
      String inside = new URI(null, null, "/" + name, null).getRawPath();
      return new URI("jar:" + named(() -> NamedCopies.of(jar)) + "!" + inside).toURL();
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private URL named(Supplier<Path> copy) {
    try {
      return url(copy.get());
    } catch (UncheckedIOException e) {
      refusal = "the worker cannot copy the job's files to its temporary folder: " + e.getCause();
      throw new LinkageError(refusal, e);
    }
  }

  /** A job that asks for a folder may list it. */
  private void refuseIfListed(String name) {
    if (leftOut().map(jar -> jar.find(name)).anyMatch(it -> it != null && it.isDirectory())) {
      refuseIfLeftOutUnder(name.isEmpty() || name.endsWith("/") ? name : name + "/");
    }
  }

  private void refuseIfLeftOutUnder(String folder) {
    leftOut()
        .forEach(jar ->
            jar.names()
                .filter(it -> it.startsWith(folder) && jar.hasFile(it) && path.having(it).isEmpty())
                .filter(it -> !JobPath.isNote(it))
                .findFirst()
                .ifPresent(it -> refuse("a list that would have " + it, jar.original)));
  }

  private Stream<JarCopy> leftOut() {
    return Stream.concat(path.otherKinds().stream(), path.otherVersions().stream());
  }

  private @Nullable JarCopy firstHaving(String name) {
    List<JarCopy> jars = path.jars();
    List<JarCopy> first = path.having(name).stream().limit(1).toList();
    int passed = first.isEmpty() ? jars.size() : jars.indexOf(first.getFirst());
    refuseIfInFolderOf(jars.subList(0, passed), name, first);
    return first.isEmpty() ? null : first.getFirst();
  }

  /** Takes a file that the build lacks. The fingerprints account for those that are missed. */
  private void refuseIfBeside(String name) {
    refuseIfIn(path.otherKinds(), name, List.of());
    if (!path.missed().contains(name)) {
      refuseIfIn(path.otherVersions(), name, List.of());
    }
  }

  private void refuseIfIn(List<JarCopy> leftOut, String name, List<JarCopy> served) {
    for (JarCopy jar : leftOut) {
      if (jar.hasFile(name)) {
        refuseUnlessServed(name, jar.original, jar.hashOf(name), served);
      }
    }
  }

  private void refuseIfInFolderOf(List<JarCopy> jars, String name, List<JarCopy> served) {
    for (Path folder : jars.stream().flatMap(jar -> folders.get(jar).stream()).toList()) {
      var file = new File(folder.toFile(), name);
      try {
        if (file.isDirectory()) {
          refuse("the folder \"" + name + "\"", folder);
        } else if (file.isFile()) {
          HashCode contents = MoreFiles.asByteSource(file.toPath()).hash(Hashing.sha256());
          refuseUnlessServed(name, folder, contents, served);
        }
      } catch (IOException _) {
        // An ordinary class path would not serve it either.
      }
    }
  }

  private void refuseUnlessServed(
      String name, Path place, HashCode contents, List<JarCopy> served) {
    if (!JobPath.isNote(name)
        && !name.equals(Jobs.SERVICE_FILE)
        && served.stream().noneMatch(jar -> jar.hashOf(name).equals(contents))) {
      refuse(name, place);
    }
  }

  private void refuse(String what, Path place) {
    refusal =
        "the job asked for %s, which is in %s, outside its build: move that file to the job's jar or to a library, or run the job on a worker that lacks it"
            .formatted(what, place);
    throw new LinkageError(refusal);
  }
}

package custody.client.worker;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * J4: a class path with a job's jars first, and the worker's own libraries after them. Those are
 * loaded afresh, so that they too link against the job's versions. Of the job's jars it serves just
 * what it has hashed, in that order.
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

  private final List<JarCopy> jars;

  /** The folders that the jars' manifests name. Nothing is loaded from them. */
  private final URLClassLoader folders;

  JobLoader(GivenJars.JobPath path) {
    super("jobs", urls(workersLibraries()), getPlatformClassLoader());
    this.jars = path.jars();
    this.fingerprints = Fingerprints.of(jars, path.named());
    Stream<Path> named = jars.stream().flatMap(jar -> jar.libraries.stream());
    this.folders = new URLClassLoader(urls(named.filter(Files::isDirectory)), null);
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
      return isShared ? define(name) : WORKERS.loadClass(name);
    }
  }

  private Class<?> define(String name) throws ClassNotFoundException {
    String file = name.replace('.', '/') + ".class";
    for (JarCopy jar : jars) {
      JarEntry entry = jar.find(file);
      if (entry != null) {
        byte[] bytes = jar.read(entry);
        definePackageOf(name, jar);
        var source = new CodeSource(url(jar.original), entry.getCodeSigners());
        return defineClass(name, bytes, 0, bytes.length, source);
      }
    }
    return super.findClass(name);
  }

  private synchronized void definePackageOf(String className, JarCopy jar) {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    if (!name.isEmpty() && getDefinedPackage(name) == null) {
      definePackage(name, jar.manifest, null);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    URL found = inJars(name).findFirst().orElseGet(() -> super.findResource(name));
    if (found == null) {
      refuseIfInFolder(name);
    }
    return found;
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    var found = new ArrayList<>(inJars(name).toList());
    super.findResources(name).asIterator().forEachRemaining(found::add);
    return Collections.enumeration(found);
  }

  /**
   * A job that is told of no such file might pay by a default. It is an Error, since code that
   * looks for optional files often catches every Exception.
   */
  private void refuseIfInFolder(String name) {
    URL elsewhere = folders.findResource(name);
    if (elsewhere != null) {
      throw new LinkageError(
          "%s is in a folder, which is no part of a job's build: put it in a jar"
              .formatted(elsewhere));
    }
  }

  private Stream<URL> inJars(String name) {
    return jars.stream().filter(jar -> jar.find(name) != null).map(jar -> resource(jar, name));
  }

  /** It has a scheme of its own, since a {@code jar:} URL leads to the file on the disk. */
  private static URL resource(JarCopy jar, String name) {
    try {
      var uri = new URI("custody-jar", null, "/" + jar.hash + "/" + name, null);
      return URL.of(uri, new Resources(jar));
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static final class Resources extends URLStreamHandler {
    private final JarCopy jar;

    Resources(JarCopy jar) {
      this.jar = jar;
    }

    @Override
    protected URLConnection openConnection(URL resource) {
      return new URLConnection(resource) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() throws IOException {
          String path = URI.create(resource.getPath()).getPath();
          JarEntry entry = jar.find(path.substring(path.indexOf('/', 1) + 1));
          if (entry == null) {
            throw new FileNotFoundException(resource.toString());
          }
          return jar.open(entry);
        }
      };
    }
  }
}

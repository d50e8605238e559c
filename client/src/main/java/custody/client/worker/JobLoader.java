package custody.client.worker;

import com.google.common.base.Splitter;
import java.io.File;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A class path with the jobs' jars first, and the worker's own libraries after them. Those are
 * loaded afresh, so that they too link against the jobs' versions.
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

  final String fingerprint;

  JobLoader(List<Path> jars, String fingerprint) {
    super("jobs", classPath(jars), getPlatformClassLoader());
    this.fingerprint = fingerprint;
  }

  private static URL[] classPath(List<Path> jars) {
    var paths = new ArrayList<>(jars);
    Splitter.on(File.pathSeparatorChar)
        .omitEmptyStrings()
        .split(System.getProperty("java.class.path", ""))
        .forEach(entry -> paths.add(Path.of(entry)));
    return paths.stream().map(JobLoader::url).toArray(URL[]::new);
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
      return isShared ? WORKERS.loadClass(name) : super.findClass(name);
    } catch (ClassNotFoundException _) {
      return isShared ? super.findClass(name) : WORKERS.loadClass(name);
    }
  }
}

package custody.client.worker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.jar.JarFile;

/** Finds the kinds of job that a worker can run. */
public final class Jobs {
  private static final String SERVICE_FILE = "META-INF/services/" + Job.class.getName();

  private Jobs() {}

  /**
   * Loads every {@link Job} that the class path or one of the jars declares as a service. The jars
   * share a class loader, so some may be the others' libraries, which win over the class path's.
   *
   * @throws IllegalArgumentException if a jar is unreadable, two disagree on a class, or the jars
   *     add no working job
   */
  public static List<Job> load(List<Path> jars) {

    var classes = new JarClasses();
    boolean declared = jars.isEmpty();
    for (Path jar : jars) {
      try (var file = new JarFile(jar.toFile())) {
        declared |= file.getEntry(SERVICE_FILE) != null;
        classes.add(file);

      } catch (IOException e) {
        throw new IllegalArgumentException(
            "cannot read %s as a jar (%s): give the path of a built jar".formatted(jar, e), e);
      }
    }
    if (!declared) {
      throw new IllegalArgumentException(
          "no job is declared in %s: list your Job classes in its %s"
              .formatted(jars, SERVICE_FILE));
    }
    ClassLoader loader = jars.isEmpty() ? Job.class.getClassLoader() : new JobLoader(jars);
    ClassLoader callers = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return ServiceLoader.load(Job.class, loader).stream()
          .map(ServiceLoader.Provider::get)
          .toList();
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load a job (%s): each class in %s must be public, with a public constructor that takes nothing"
              .formatted(e.getMessage(), SERVICE_FILE),
          e);
    } finally {
      Thread.currentThread().setContextClassLoader(callers);
    }
  }

  static Map<String, Job> byKind(Collection<? extends Job> jobs) {
    var byKind = new TreeMap<String, Job>();
    for (Job job : jobs) {
      Job other = byKind.put(job.kind(), job);
      if (other != null) {
        throw new IllegalArgumentException(
            "%s and %s both have the kind \"%s\": rename one"
                .formatted(other.getClass().getName(), job.getClass().getName(), job.kind()));
      }
    }
    return byKind;
  }
}

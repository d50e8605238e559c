package custody.client.worker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import custody.api.Limits;
import custody.api.Versions;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the kinds of job that a worker can run. */
public final class Jobs {
  static final String SERVICE_FILE = "META-INF/services/" + Job.class.getName();

  private Jobs() {}

  /**
   * Loads every {@link Job} that the class path or one of the jars declares as a service. Some jars
   * may be the others' libraries. They are searched in order, before the class path. If several
   * declare jobs, each of those looks in its own first, and then in the libraries. If two jars have
   * the same version of a job, the first one's is used. Each jar is read once, so a later change of
   * its file changes nothing.
   *
   * @throws IllegalArgumentException if a jar is unreadable, two disagree on a class, or the jars
   *     add no working job
   */
  public static List<Job> load(List<Path> jars) {
    if (jars.isEmpty()) {
      return providers(Job.class.getClassLoader()).stream().map(Jobs::make).toList();
    }
    var given = new GivenJars(jars);
    Map<JarCopy, List<String>> declared = given.declared;
    var loaded = new LinkedHashMap<String, Loaded>();
    declared.forEach((jar, own) -> {
      var found = new LinkedHashMap<String, Loaded>();
      for (ServiceLoader.Provider<Job> provider : providers(new JobLoader(given.pathOf(jar)))) {
        String name = provider.type().getName();
        if (own.contains(name) || declared.values().stream().noneMatch(it -> it.contains(name))) {
          Job job = make(provider);
          found.put(name + " " + job.version(), new Loaded(job, jar));
        }
      }
      if (found.values().stream().noneMatch(it -> it.isNewVersionAmong(loaded.values()))) {
        found.keySet().stream()
            .flatMap(key -> Stream.ofNullable(loaded.get(key)))
            .filter(it -> own.contains(it.className()))
            .forEach(earlier -> given.checkAgree(List.of(earlier.jar(), jar), JarClasses.ofCode()));
      }
      found.forEach(loaded::putIfAbsent);
    });
    return loaded.values().stream().map(Loaded::job).toList();
  }

  private record Loaded(Job job, JarCopy jar) {
    String className() {
      return job.getClass().getName();
    }

    boolean isNewVersionAmong(Collection<Loaded> others) {
      List<Integer> versions =
          others.stream()
              .filter(it -> it.className().equals(className()))
              .map(it -> it.job.version())
              .toList();
      return !versions.isEmpty() && !versions.contains(job.version());
    }
  }

  private static List<ServiceLoader.Provider<Job>> providers(ClassLoader loader) {
    return with(loader, () -> ServiceLoader.load(Job.class, loader).stream().toList());
  }

  private static Job make(ServiceLoader.Provider<Job> provider) {
    return with(provider.type().getClassLoader(), provider);
  }

  private static <T> T with(ClassLoader loader, Supplier<T> loading) {
    ClassLoader callers = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return loading.get();
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "cannot load a job (%s): each class in %s must be public, with a public constructor that takes nothing"
              .formatted(e.getMessage(), SERVICE_FILE),
          e);
    } finally {
      Thread.currentThread().setContextClassLoader(callers);
    }
  }

  /** By kind and version. */
  static Table<String, Integer, Job> byKind(Collection<? extends Job> jobs) {
    Table<String, Integer, Job> byKind = TreeBasedTable.create();
    for (Job job : jobs) {
      if (!Limits.isName(job.kind())) {
        throw new IllegalArgumentException(
            "%s has the kind \"%s\", which no zone would take: use 1 to %d characters, with no control character and no space at either end"
                .formatted(job.getClass().getName(), job.kind(), Limits.NAME_CHARS));
      }
      checkArgument(
          job.version() >= Versions.FIRST && job.version() <= Versions.HIGHEST,
          "%s has the version %s: use 1 to %s",
          job.getClass().getName(),
          job.version(),
          Versions.HIGHEST);
      Job other = byKind.put(job.kind(), job.version(), job);
      if (other != null) {
        throw new IllegalArgumentException(
            "%s and %s both have the kind \"%s\": rename one, or give it another version"
                .formatted(other.getClass().getName(), job.getClass().getName(), job.kind()));
      }
    }
    return byKind;
  }
}

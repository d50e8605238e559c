package custody.client.worker;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.MapMaker;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Loads a job's build a second time, for its queries. That copy can be stopped, and nothing that a
 * query leaves in it, such as a class that failed to start, reaches a step. Any thread may call it.
 */
final class QueryCode {
  /** Jobs are compared by identity. */
  private final Map<Job, Supplier<Job>> copies = new MapMaker().weakKeys().makeMap();

  /** A job that came from no jar answers its own queries. */
  Job of(Job job) {
    return job.getClass().getClassLoader() instanceof JobLoader loader
        ? copies.computeIfAbsent(job, _ -> Suppliers.memoize(() -> load(job, loader))).get()
        : job;
  }

  private static Job load(Job job, JobLoader original) {
    JobLoader loader = original.copyForQueries();
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return loader
          .loadClass(job.getClass().getName())
          .asSubclass(Job.class)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("its code failed to load: " + Throwables.getRootCause(e), e);
    }
  }

  /** The next query gets a fresh copy. */
  void forget(Job job) {
    copies.remove(job);
  }
}

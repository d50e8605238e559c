package custody.client.worker;

import org.jspecify.annotations.Nullable;

/**
 * A thread whose query can be stopped, which Java does not offer. This is public only for the calls
 * that {@link StopChecks} adds to jobs' code.
 */
public final class QueryThread extends Thread {
  /** Why its present query must end. */
  volatile @Nullable String stopped;

  QueryThread(Runnable work) {
    super(work);
    setName("query-" + threadId());
    setDaemon(true);
  }

  public static void throwIfStopped() {
    if (currentThread() instanceof QueryThread thread && thread.stopped != null) {
      throw new Error(thread.stopped);
    }
  }
}

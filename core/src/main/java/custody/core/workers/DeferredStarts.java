package custody.core.workers;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** A queue of jobs whose Start waits until their worker has taken in earlier ones. */
final class DeferredStarts {
  final SequencedSet<String> jobs = new LinkedHashSet<>();

  /** Whether some of them may have become able to start. */
  boolean mayStart;

  /** Those that have left the queue in a batch, whose states are being read. */
  int batchedJobs;

  long batchedBytes;

  int count() {
    return jobs.size() + batchedJobs;
  }
}

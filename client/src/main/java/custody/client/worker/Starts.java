package custody.client.worker;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs, at debug level, when a job that has arrived may step. Nothing else shows that moment, since
 * its next payment may be far off. Drills measure blackout by it.
 */
public final class Starts {
  private static final Logger LOG = LoggerFactory.getLogger(Starts.class);

  private static final String HEADING = "These epochs of jobs may step:";

  private Starts() {}

  /** A line costs more than a Start, so jobs share one. No id has a tab in it. */
  static void log(List<WorkerCore.Ready> ready) {
    if (ready.isEmpty() || !LOG.isDebugEnabled()) {
      return;
    }
    var line = new StringBuilder(HEADING);
    for (WorkerCore.Ready job : ready) {
      if (job.epoch() > 1) {
        line.append('\t').append(job.epoch()).append(' ').append(job.job());
      }
    }
    if (line.length() > HEADING.length()) {
      LOG.debug(line.toString());
    }
  }
}

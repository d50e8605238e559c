package custody.client.worker;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs, at debug level, when a job that has arrived may step. Nothing else shows that moment, since
 * its next payment may be far off. Drills measure blackout by it.
 */
public final class Starts {
  private static final Logger LOG = LoggerFactory.getLogger(Starts.class);

  private Starts() {}

  static void log(String job, long epoch) {
    if (epoch > 1) {
      LOG.debug("Job {} may step in epoch {}", job, epoch);
    }
  }
}

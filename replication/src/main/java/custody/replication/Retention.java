package custody.replication;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * How long old bytes stay on disk.
 *
 * @param logBytes the log is compacted after growing this much
 * @param logAge and at least this often
 * @param purgeAge how often the rows' files are rewritten without what was deleted or overwritten
 */
record Retention(long logBytes, Duration logAge, Duration purgeAge) {
  static final Retention DEFAULT =
      new Retention(32 << 20, Duration.ofMinutes(1), Duration.ofDays(1));
  static final Retention WITHOUT_PURGE =
      new Retention(DEFAULT.logBytes, DEFAULT.logAge, ChronoUnit.MILLENNIA.getDuration());
}

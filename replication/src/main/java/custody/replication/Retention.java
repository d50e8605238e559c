package custody.replication;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * How long old bytes stay on disk. An erased value is gone from every file within {@code purgeAge}
 * and twice {@code logAge}, plus the time that a purge takes.
 *
 * @param logBytes the log is compacted after growing this much
 * @param logAge and at least this often
 * @param purgeAge how long the log is kept for a member that is away, and how often the rows' files
 *     are purged of what was erased
 */
record Retention(long logBytes, Duration logAge, Duration purgeAge) {
  static final Retention DEFAULT =
      new Retention(32 << 20, Duration.ofMinutes(1), Duration.ofSeconds(150));
  static final Retention WITHOUT_PURGE =
      new Retention(DEFAULT.logBytes, DEFAULT.logAge, ChronoUnit.MILLENNIA.getDuration());

  /** How long a copy's links may keep files, which a purge would have replaced, on the disk. */
  Duration copyAge() {
    return purgeAge.dividedBy(2);
  }

  /** Even where nothing is secret, rows that are deleted to make room must give it back. */
  Duration purgeEvery() {
    return purgeAge.compareTo(DEFAULT.purgeAge) < 0 ? purgeAge : DEFAULT.purgeAge;
  }
}

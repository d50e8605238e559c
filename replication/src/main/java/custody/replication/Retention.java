package custody.replication;

import com.google.common.collect.Comparators;
import custody.replication.raft.Raft;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/**
 * How long old bytes stay on disk. An erased value is gone from every file within {@code logAge},
 * {@code purgeAge} and three times {@link #sweepGap}, plus the time that the work takes. By default
 * that is 240 s, which leaves a minute of the five that are promised.
 *
 * @param logBytes the log is compacted after growing this much
 * @param logAge and at least this often
 * @param purgeAge how long the log is kept for a member that is away, and how often the rows' files
 *     are purged of what was erased
 * @param spareBytes with less free disk than this, a replica that is copying drops its old data
 * @param leastBytes and with less than this it fetches no more
 */
record Retention(
    long logBytes, Duration logAge, Duration purgeAge, long spareBytes, long leastBytes) {
  static final Retention DEFAULT =
      new Retention(32 << 20, Duration.ofMinutes(1), Duration.ofSeconds(150));
  static final Retention WITHOUT_PURGE =
      new Retention(DEFAULT.logBytes, DEFAULT.logAge, ChronoUnit.MILLENNIA.getDuration());

  /** By default there is room to spare for a compaction or two. */
  Retention(long logBytes, Duration logAge, Duration purgeAge) {
    this(logBytes, logAge, purgeAge, 256 << 20);
  }

  Retention(long logBytes, Duration logAge, Duration purgeAge, long spareBytes) {
    this(logBytes, logAge, purgeAge, spareBytes, Raft.LEAST_FREE_BYTES);
  }

  /** How long a copy may put off an erasure: in the replica's old data, or behind other writes. */
  Duration copyAge() {
    return purgeAge.dividedBy(2);
  }

  /**
   * How much the log may grow in this time since its last compaction. A burst may fill more, since
   * each compaction stores every move that is half way.
   */
  long logBytesAfter(Duration time) {
    return time.toMillis() < logAge.toMillis() / 12 ? 4 * logBytes : logBytes;
  }

  /**
   * A sweep follows each compaction of the log, and waits at most this long after the last. It
   * spreads its work over no more than this time. The log's age is checked this often.
   */
  Duration sweepGap() {
    return Comparators.min(logAge.dividedBy(6), purgeEvery().dividedBy(15));
  }

  /** Even where nothing is secret, rows that are deleted to make room must give it back. */
  Duration purgeEvery() {
    return purgeAge.compareTo(DEFAULT.purgeAge) < 0 ? purgeAge : DEFAULT.purgeAge;
  }
}

package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a stream goes round a path that lets little UDP through, as a policer does. To QUIC
 * that looks like a narrow or lossy link, on which gRPC would do no better. So gRPC is tried beside
 * it, and taken only if it proves much faster. The link may have widened for both meanwhile, so
 * QUIC then starts afresh, and must lag as badly again. Confined to its stream's thread.
 */
final class Detour {
  /** A speed test takes some of a narrow link from the stream, so those that fail grow rare. */
  private static final long LEAST_PAUSE_NANOS = SECONDS.toNanos(10);

  private static final long MOST_PAUSE_NANOS = SECONDS.toNanos(160);

  /** Its end restarts the messages under way, so each in a row is longer. */
  private static final long SHORTEST_NANOS = SECONDS.toNanos(30);

  private static final long LONGEST_NANOS = MINUTES.toNanos(10);

  /** If gRPC is silent for this long, any UDP is better. */
  private static final long SILENT_NANOS = SECONDS.toNanos(5);

  /** Time for a new connection to be made and to lag, should the far end hang up first. */
  private static final long WIN_LIFE_NANOS = SECONDS.toNanos(15);

  private static final long LOOK_NANOS = MILLISECONDS.toNanos(250);

  private long wonNanos;
  private long beatenBytesPerSecond;
  private long speedTestNanos;
  private long pauseNanos = LEAST_PAUSE_NANOS;
  private long lengthNanos = SHORTEST_NANOS;
  private long endNanos;
  private long wellNanos;
  private boolean isTaken;

  Detour(long now) {
    speedTestNanos = now;
    endNanos = now - 2 * LONGEST_NANOS;
  }

  /** Whether the stream, which lags, is due a speed test. */
  boolean isSpeedTestDue(long now) {
    return now - speedTestNanos >= 0;
  }

  void onSpeedTest(long now) {
    pauseNanos = now - speedTestNanos > pauseNanos ? LEAST_PAUSE_NANOS : pauseNanos;
    speedTestNanos = now + pauseNanos;
    pauseNanos = Math.min(2 * pauseNanos, MOST_PAUSE_NANOS);
  }

  /** gRPC has beaten a link that carried so much, and that link has started afresh. */
  void onWon(long laggingBytesPerSecond, long now) {
    beatenBytesPerSecond = laggingBytesPerSecond;
    wonNanos = now;
  }

  /** Whether the stream, which lags and carries so much, is to leave UDP. */
  boolean isDue(long laggingBytesPerSecond, long now) {
    return hasWon(now) && laggingBytesPerSecond < 2 * beatenBytesPerSecond;
  }

  /** Nothing else tells an idle stream that its link lags again. */
  long nanosUntilLook(long now) {
    return hasWon(now) ? LOOK_NANOS : Long.MAX_VALUE;
  }

  private boolean hasWon(long now) {
    return beatenBytesPerSecond > 0 && now - wonNanos < WIN_LIFE_NANOS;
  }

  void take(long now) {
    beatenBytesPerSecond = 0;
    boolean repeats = now - endNanos < LONGEST_NANOS;
    lengthNanos = repeats ? Math.min(4 * lengthNanos, LONGEST_NANOS) : SHORTEST_NANOS;
    endNanos = now + lengthNanos;
    wellNanos = now;
    pauseNanos = LEAST_PAUSE_NANOS;
    isTaken = true;
  }

  boolean isTaken() {
    return isTaken;
  }

  /** Ends it if that is due. The stream is well if it is open, and owed no overdue answer. */
  void tick(boolean isWell, long now) {
    wellNanos = isWell ? now : wellNanos;
    isTaken &= now - endNanos < 0 && now - wellNanos < SILENT_NANOS;
  }
}

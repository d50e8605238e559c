package custody.transport;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a stream goes round a path that lets little UDP through, as a policer does. To QUIC
 * that looks like a narrow or lossy link, on which gRPC would do no better. So gRPC is tried beside
 * it, and taken only if it proves much faster twice: a first win may only mean that the link has
 * just healed, and QUIC's pace has yet to rise. Confined to its stream's thread.
 */
final class Detour {
  /** A trial takes some of a narrow link from the stream, so those that fail grow rare. */
  private static final long LEAST_PAUSE_NANOS = SECONDS.toNanos(10);

  private static final long MOST_PAUSE_NANOS = SECONDS.toNanos(160);

  /** Its end restarts the messages under way, so each in a row is longer. */
  private static final long SHORTEST_NANOS = SECONDS.toNanos(30);

  private static final long LONGEST_NANOS = MINUTES.toNanos(10);

  /** If gRPC is silent for this long, any UDP is better. */
  private static final long SILENT_NANOS = SECONDS.toNanos(5);

  /** For this long after a win, or after a detour, one more win is enough. */
  private static final long RECALL_NANOS = MINUTES.toNanos(1);

  private long trialNanos;
  private long forgetNanos;
  private long pauseNanos = LEAST_PAUSE_NANOS;
  private long lengthNanos = SHORTEST_NANOS;
  private long endNanos;
  private long wellNanos;
  private boolean isTaken;

  Detour(long now) {
    trialNanos = now;
    forgetNanos = now;
    endNanos = now - 2 * LONGEST_NANOS;
  }

  /** Whether the stream, which lags, is due a trial. */
  boolean isTrialDue(long now) {
    return now - trialNanos >= 0;
  }

  void onTrial(long now) {
    pauseNanos = now - trialNanos > pauseNanos ? LEAST_PAUSE_NANOS : pauseNanos;
    trialNanos = now + pauseNanos;
    pauseNanos = Math.min(2 * pauseNanos, MOST_PAUSE_NANOS);
  }

  /** Either way the stream must drop its QUIC connection, since a new one starts at full pace. */
  void onWon(long now) {
    pauseNanos = LEAST_PAUSE_NANOS;
    if (now - forgetNanos < 0) {
      take(now);
    } else {
      trialNanos = now;
      forgetNanos = now + RECALL_NANOS;
    }
  }

  private void take(long now) {
    boolean repeats = now - endNanos < LONGEST_NANOS;
    lengthNanos = repeats ? Math.min(4 * lengthNanos, LONGEST_NANOS) : SHORTEST_NANOS;
    endNanos = now + lengthNanos;
    forgetNanos = endNanos + RECALL_NANOS;
    wellNanos = now;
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

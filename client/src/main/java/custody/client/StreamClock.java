package custody.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * What a client knows of the clock that the leader keeps for one stream. Its deadlines go by that
 * clock, since a timeout would count from when a call arrives, and wall clocks may differ.
 *
 * <p>A reading has aged by the time it is heard. So a call expires at the leader a little before
 * its caller gives up, and never after.
 */
final class StreamClock {
  /** Clocks drift apart, and a stream may last for months. */
  private static final long ASK_EVERY_NANOS = SECONDS.toNanos(5);

  private long readingMs;
  private long heardNanos;
  private long askNanos;

  /** The clock was 0 when the leader accepted the stream, which the client has just heard. */
  StreamClock(long now) {
    heardNanos = now;
    askNanos = now + ASK_EVERY_NANOS;
  }

  /** For {@code expires_ms}, in which 0 means never. */
  long expiresMs(long deadlineNanos) {
    return Math.max(1, readingMs + NANOSECONDS.toMillis(deadlineNanos - heardNanos));
  }

  void onReading(long clockMs, long now) {
    readingMs = clockMs;
    heardNanos = now;
  }

  /** A call has expired too soon, so the last reading was long on its way. */
  void doubt(long now) {
    askNanos = now;
  }

  boolean isTimeToAsk(long now) {
    return now - askNanos >= 0;
  }

  void onAsked(long now) {
    askNanos = now + ASK_EVERY_NANOS;
  }
}

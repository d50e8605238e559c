package custody.transport;

import java.time.Duration;

/**
 * Where a call came from, and how old it can be.
 *
 * @param connection equal for the calls of one connection
 * @param sinceNanos its caller sent it no earlier than this
 * @param renew sees to it that the caller's next call has a later origin
 * @param isStale whether it may have been on its way for longer than its caller would wait
 */
public record Origin(Object connection, long sinceNanos, Runnable renew, boolean isStale) {
  /** How long a caller that states no timeout is taken to wait, at least. */
  public static final Duration LEAST_PATIENCE = Duration.ofSeconds(10);

  public Origin(Object connection, long sinceNanos, Runnable renew) {
    this(connection, sinceNanos, renew, /* isStale= */ false);
  }

  /** For a call that is known to have been sent just now. */
  public static Origin now() {
    return new Origin(new Object(), System.nanoTime(), () -> {});
  }

  public Origin notBefore(long nanos) {
    return nanos - sinceNanos > 0 ? new Origin(connection, nanos, renew, isStale) : this;
  }

  public Origin asStale() {
    return new Origin(connection, sinceNanos, renew, /* isStale= */ true);
  }
}

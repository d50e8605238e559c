package custody.transport;

/**
 * Where a call came from, and how old it can be.
 *
 * @param connection equal for the calls of one connection
 * @param sinceNanos its caller sent it no earlier than this
 * @param renew sees to it that the caller's next call has a later origin
 */
public record Origin(Object connection, long sinceNanos, Runnable renew) {
  /** For a call that is known to have been sent just now. */
  public static Origin now() {
    return new Origin(new Object(), System.nanoTime(), () -> {});
  }

  public Origin notBefore(long nanos) {
    return nanos - sinceNanos > 0 ? new Origin(connection, nanos, renew) : this;
  }
}

package custody.core.term;

/**
 * What waits to leave on one route, and how fast it leaves. Both count the bytes of messages,
 * without headers or parity.
 *
 * @param bytes handed to the route and not yet sent, apart from the background lane's
 * @param bytesPerSecond the route's pace, which is already its share of any link that routes share.
 *     It rises only while most of it is used.
 */
public record SendQueue(long bytes, long bytesPerSecond) {
  /** TCP hides its queue, and a route with no stream has none. */
  public static final SendQueue UNKNOWN = new SendQueue(0, 0);

  public boolean isKnown() {
    return bytesPerSecond > 0;
  }

  /** How many more bytes would all have left within this time. It may be negative. */
  public long room(long withinMs) {
    return bytesPerSecond * withinMs / 1000 - bytes;
  }
}

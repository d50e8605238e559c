package custody.core.sink;

/**
 * How many bytes of payments may be on their way through the log. With too few, its threads wait
 * for each other and for the replicas' answers. Too many delay every other call, since nothing
 * overtakes them. See journal/fair-sink.md.
 */
final class LogWindow {
  /** Keeps encoding, syncing, decoding and applying all busy when the replicas are close. */
  static final int LEAST_BYTES = 512 << 10;

  /** About what a shard can apply. So much more is on the wire for each ms of the round trip. */
  private static final int BYTES_PER_MS = 48 << 10;

  /** A follower is sent no more than this at once. */
  private static final int MOST_BYTES = 4 << 20;

  /** A flood comes in big requests. Small ones have some more room, and need not wait for it. */
  private static final int SMALL_REQUEST_BYTES = 16 << 10;

  private static final int RESERVED_BYTES = 256 << 10;

  private long usedBytes;

  boolean hasRoom(int requestBytes, long roundTripMs) {
    long limitBytes = Math.min(MOST_BYTES, LEAST_BYTES + BYTES_PER_MS * roundTripMs);
    return usedBytes < limitBytes + (requestBytes <= SMALL_REQUEST_BYTES ? RESERVED_BYTES : 0);
  }

  void take(int bytes) {
    usedBytes += bytes;
  }

  void release(int bytes) {
    usedBytes -= bytes;
  }
}

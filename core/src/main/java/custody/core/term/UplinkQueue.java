package custody.core.term;

/**
 * What waits to leave on all routes together, and how fast the uplink that they share carries it.
 *
 * @param isThreadFull whether this process cannot send as fast as the uplink would let it
 */
public record UplinkQueue(SendQueue queue, boolean isThreadFull) {
  public static final UplinkQueue UNKNOWN = new UplinkQueue(SendQueue.UNKNOWN, false);
}

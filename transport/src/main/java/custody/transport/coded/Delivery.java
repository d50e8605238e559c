package custody.transport.coded;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Whole messages that the reader has yet to take. Small ones overtake a backlog here as they do on
 * the link, but get no more than half of the reader's bytes while big ones wait.
 */
final class Delivery {
  private final Queue<byte[]> small = new ArrayDeque<>();
  private final Queue<byte[]> big = new ArrayDeque<>();
  private long smallAheadBytes;

  void add(byte[] message) {
    (message.length <= WaitingPieces.URGENT_BYTES ? small : big).add(message);
  }

  byte @Nullable [] take() {
    if (small.isEmpty() || big.isEmpty()) {
      smallAheadBytes = 0;
      return small.isEmpty() ? big.poll() : small.poll();
    }
    boolean isSmallsTurn = smallAheadBytes <= 0;
    byte[] message = (isSmallsTurn ? small : big).remove();
    smallAheadBytes += isSmallsTurn ? message.length : -message.length;
    return message;
  }
}

package custody.transport.coded;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/** The messages that the receiver has not reported whole, and who waits for them. */
final class Undelivered {
  private record Waiter(long lastSerial, Runnable action) {}

  /** The unconfirmed bytes of each message, by its serial number. */
  private final SequencedMap<Long, Integer> bytes = new LinkedHashMap<>();

  private final Queue<Waiter> waiters = new ArrayDeque<>();

  void add(Piece.Message message) {
    bytes.put(message.serial, message.bytes.length);
  }

  void onConfirmed(Piece piece) {
    bytes.computeIfPresent(
        piece.message.serial, (_, left) -> left > piece.bytes() ? left - piece.bytes() : null);
    release();
  }

  void remove(Piece.Message message) {
    bytes.remove(message.serial);
    release();
  }

  /** Runs the action once none of the present messages is left. */
  void await(Runnable action) {
    waiters.add(new Waiter(bytes.isEmpty() ? -1 : bytes.lastEntry().getKey(), action));
    release();
  }

  long oldestOr(long serial) {
    return bytes.isEmpty() ? serial : bytes.firstEntry().getKey();
  }

  boolean isAwaited() {
    return !waiters.isEmpty();
  }

  void clear() {
    bytes.clear();
    release();
  }

  private void release() {
    while (isAwaited() && oldestOr(Long.MAX_VALUE) > waiters.element().lastSerial) {
      waiters.remove().action.run();
    }
  }
}

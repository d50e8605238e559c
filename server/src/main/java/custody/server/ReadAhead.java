package custody.server;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what all of a replica's streams have parsed and the loop has not yet taken. A parsed
 * message is several times its size on the wire, so the rest waits unparsed, under flow control.
 */
final class ReadAhead {
  /** For every stream, however busy the others are. */
  static final int LEAST_BYTES = 32 << 10;

  /** With less, a flood of small messages would wait in the network, unseen, and not be refused. */
  static final int STREAM_BYTES = 2 << 20;

  static final int TOTAL_BYTES = 16 << 20;

  /** Past the total, each stream still adds a message. This is where that ends. */
  static final int MOST_BYTES = 128 << 20;

  private final AtomicLong totalBytes = new AtomicLong();

  /** One stream's part. It asks for one message at a time, since it cannot know the next's size. */
  final class Share {
    private final Runnable askForNext;
    private final AtomicLong ownBytes = new AtomicLong();
    private final AtomicBoolean isOwedNext = new AtomicBoolean();

    Share(Runnable askForNext) {
      this.askForNext = askForNext;
    }

    /** Returns false if there is no room for the message, which must then end its stream. */
    boolean onRead(int bytes) {
      if (bytes > LEAST_BYTES && totalBytes.get() + bytes > MOST_BYTES) {
        return false;
      }
      isOwedNext.set(true);
      add(bytes);
      return true;
    }

    void onTaken(int bytes) {
      add(-bytes);
    }

    private void add(int bytes) {
      long own = ownBytes.addAndGet(bytes);
      long total = totalBytes.addAndGet(bytes);
      boolean hasRoom = own <= (total <= TOTAL_BYTES ? STREAM_BYTES : LEAST_BYTES);
      if (hasRoom && isOwedNext.getAndSet(false)) {
        askForNext.run();
      }
    }
  }
}

package custody.transport.quic;

import custody.api.carrier.Frame;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** One call's messages, until its reader asks for them. So a held call blocks no other. */
final class Mailbox {
  /** Past this, the whole connection waits for the reader. */
  private static final int FULL_BYTES = 64 << 10;

  private static final int FRAME_BYTES = 64;

  private final Consumer<Frame> reader;
  private final Runnable onWanted;
  private final AtomicInteger wanted = new AtomicInteger();
  private final Queue<Frame> frames = new ArrayDeque<>();
  private long bytes;
  private volatile boolean isOwed;

  /** {@code onWanted} must see that {@link #deliver} is called, on the UDP thread. */
  Mailbox(Consumer<Frame> reader, Runnable onWanted) {
    this.reader = reader;
    this.onWanted = onWanted;
  }

  void add(Frame frame) {
    frames.add(frame);
    bytes += weight(frame);
    deliver();
  }

  /** Any thread may call this. */
  void request(int messages) {
    wanted.addAndGet(messages);
    if (isOwed) {
      onWanted.run();
    }
  }

  void deliver() {
    while (!frames.isEmpty()) {
      // Set first, so that a request that comes just after the check below is not missed.
      isOwed = true;
      if (wanted.get() == 0) {
        return;
      }
      isOwed = false;
      wanted.decrementAndGet();
      Frame frame = frames.remove();
      bytes -= weight(frame);
      reader.accept(frame);
    }
  }

  boolean isFull() {
    return bytes > FULL_BYTES;
  }

  private static int weight(Frame frame) {
    return frame.getSerializedSize() + FRAME_BYTES;
  }
}

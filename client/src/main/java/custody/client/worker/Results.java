package custody.client.worker;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** What steps' threads have computed, until the worker's thread counts it in its windows. */
final class Results {
  private static final long MOST_BYTES = 4 << 20;

  private final Queue<Computed> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();

  void add(Computed result) {
    bytes.addAndGet(bytesOf(result));
    waiting.add(result);
  }

  /** A thread then takes no further task. */
  boolean areTooMany() {
    return bytes.get() >= MOST_BYTES;
  }

  void collect(Consumer<Computed> onComputed) {
    for (Computed result = waiting.poll(); result != null; result = waiting.poll()) {
      onComputed.accept(result);
      bytes.addAndGet(-bytesOf(result));
    }
  }

  private static long bytesOf(Computed result) {
    return result instanceof Computed.Stepped stepped ? stepped.heapBytesOfWrites() : 0;
  }
}

package custody.server;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Encodes and sends one stream's messages in order: big ones on another thread, since the loop is
 * what bounds a drain, and small ones at once unless they would overtake. Used on the loop.
 */
final class Encoder {
  /** Encoding less costs the loop less than waking another thread. */
  private static final int BIG_BYTES = 16 << 10;

  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("encoder").factory());

  private final Executor loop;
  private final AtomicInteger waiting = new AtomicInteger();

  Encoder(Executor loop) {
    this.loop = loop;
  }

  /** If the step throws, so does the loop. */
  void run(int bytes, Runnable step) {
    if (bytes < BIG_BYTES && waiting.get() == 0) {
      step.run();
      return;
    }
    waiting.incrementAndGet();
    THREAD.execute(() -> {
      try {
        step.run();
        waiting.decrementAndGet();
      } catch (RuntimeException | Error e) {
        loop.execute(() -> {
          throw e;
        });
      }
    });
  }
}

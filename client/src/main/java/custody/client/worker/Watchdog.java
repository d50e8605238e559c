package custody.client.worker;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Notices a worker that can no longer work, so that it ends and is started again. One step that
 * exhausts the heap fails alone, but a heap that stays full stops the streams and the loop.
 */
final class Watchdog {
  static final int MOST_IDLE_SECONDS = 60;
  static final int MOST_SHORTAGES = 5;

  private final AtomicInteger idleSeconds = new AtomicInteger();
  private final AtomicInteger shortages = new AtomicInteger();
  private int seconds;

  void onTurn() {
    idleSeconds.lazySet(0);
  }

  void onOutOfMemory() {
    shortages.incrementAndGet();
  }

  /** Counts calls rather than reading a clock, so a pause of the process does not end it. */
  void checkEachSecond() {
    if (idleSeconds.incrementAndGet() > MOST_IDLE_SECONDS) {
      throw new IllegalStateException("its loop has stopped");
    }
    if (shortages.get() >= MOST_SHORTAGES) {
      throw new IllegalStateException(
          "it keeps running out of memory: look for a job that hoards it, or raise -Xmx");
    }
    if (++seconds % MOST_IDLE_SECONDS == 0) {
      shortages.set(0);
    }
  }
}

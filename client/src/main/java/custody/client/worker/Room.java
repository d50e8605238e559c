package custody.client.worker;

/**
 * The memory that a worker's jobs may take, by their {@link custody.api.Footprint}. Thread-safe: a
 * step claims room for a bigger state on its own thread, before thousands of results can pile up.
 */
final class Room {
  final long limitBytes;
  private long usedBytes;

  Room(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Sees that the run has at least this much, if that fits. */
  synchronized boolean claim(RunningJob run, long bytes) {
    long more = bytes - run.roomBytes;
    if (run.hasLeftRoom || (more > 0 && usedBytes + more > limitBytes)) {
      return false;
    }
    resize(run, Math.max(bytes, run.roomBytes));
    return true;
  }

  /** Gives back what the run has claimed beyond this. */
  synchronized void resize(RunningJob run, long bytes) {
    usedBytes += bytes - run.roomBytes;
    run.roomBytes = bytes;
  }

  synchronized void leave(RunningJob run) {
    resize(run, 0);
    run.hasLeftRoom = true;
  }

  synchronized long usedBytes() {
    return usedBytes;
  }
}

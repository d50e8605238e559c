package custody.core.moves;

/** The moves between their Stop and their Seal. All destinations share the workers and the log. */
final class Sealing {
  /** A big state takes its time to pass a log that has no queue at all. */
  static final int LOG_BYTES_PER_MS = 64 << 10;

  private static final int LEAST_BYTES = 3 << 20;
  private static final int QUEUE_MS = 80;

  /** The last few runs make up the usual time. */
  private static final int RUNS_AVERAGED = 16;

  private final Window window = new Window(LEAST_BYTES, LEAST_BYTES, QUEUE_MS);
  private final MoveBytes load = new MoveBytes();
  private double usualMs;

  boolean hasRoom(Traffic traffic) {
    return load.of(traffic) < window.bytes();
  }

  /** How long a run usually takes from its Stop to its Seal. */
  long usualMs() {
    return (long) usualMs;
  }

  long bytes() {
    return load.total();
  }

  long backlogBytes() {
    return load.of(Traffic.BACKLOG);
  }

  void onStopped(Move move) {
    load.add(move);
  }

  void onSealed(Run run, long tookMs) {
    if (window.isInUse(load.of(run.traffic))) {
      window.onPassed(run.bytes(), tookMs, run.bytes() / LOG_BYTES_PER_MS);
    }
    usualMs += (Math.min(tookMs, QUEUE_MS) - usualMs) / RUNS_AVERAGED;
    run.moves.forEach(load::remove);
  }
}

package custody.simulator;

/** Writes one thing after another at a fixed rate, for all the sites that share it. */
final class Disk {
  private final Timeline time;
  private final int bytesPerSecond;
  private double busyUntilMs;

  Disk(Timeline time, int bytesPerSecond) {
    this.time = time;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns how long it will take. */
  int write(int bytes) {
    double nowMs = (double) time.nowMs();
    busyUntilMs = Math.max(busyUntilMs, nowMs) + 1e3 * bytes / bytesPerSecond;
    return (int) (busyUntilMs - nowMs);
  }
}

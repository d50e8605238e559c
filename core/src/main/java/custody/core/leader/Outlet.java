package custody.core.leader;

import custody.core.rows.JobRow;

/**
 * How much of a drain may be on its way to one destination. The window grows while handoffs stay
 * near the network's floor, so a drain fills a long link but builds no queue for others to wait in.
 */
final class Outlet {
  private static final int QUEUEING_TARGET_MS = 80;
  private static final int LEAST_WINDOW = 1024;

  /** With fewer on their way in all, the sender would idle whenever a disk or a peer paused. */
  private static final int LEAST_WINDOWS_TOGETHER = 6144;

  private static final int BYTES_PER_UNIT = 16 << 10;

  final Link link;
  private final int leastWindow;
  private double window;
  private long open;

  Outlet(Link link, int outlets) {
    this.link = link;
    this.leastWindow = Math.max(LEAST_WINDOW, LEAST_WINDOWS_TOGETHER / outlets);
    this.window = leastWindow;
  }

  static int weight(JobRow row) {
    return 1 + row.getStay().getStateBytes() / BYTES_PER_UNIT;
  }

  boolean hasRoom() {
    return open < window;
  }

  void onTaken(int weight) {
    open += weight;
  }

  void onEnded(int weight, long queuedMs) {
    if (queuedMs > QUEUEING_TARGET_MS) {
      window = Math.max(leastWindow, window - weight / 2.0);
    } else if (open * 2 > window) {
      window += weight;
    }
    open -= weight;
  }
}

package custody.core.leader;

import custody.core.rows.JobRow;
import java.util.function.IntSupplier;

/**
 * How much of a drain may be on its way to one destination: a fixed amount in the sites' queues,
 * and beside it what the link holds. So a drain fills a long link, but no queue grows for that.
 */
final class Outlet {
  private static final int LEAST_WINDOW = 1024;

  /** With fewer on their way in all, the sender would idle whenever a disk or a peer paused. */
  private static final int LEAST_WINDOWS_TOGETHER = 6144;

  /** Beside a link's worth of jobs, more than this in the queues only lengthens blackouts. */
  private static final double QUEUED_SHARE = 0.75;

  /** Until it is measured, a job's time in the queues is taken to be long. */
  private static final int FIRST_QUEUED_MS = 300;

  /** Bounds the window when jobs hardly queue at all. */
  private static final int LEAST_QUEUED_MS = 100;

  private static final int BYTES_PER_UNIT = 16 << 10;

  final String zone;
  private final int leastWindow;
  private final IntSupplier roundTripMs;
  private int leastRoundTripMs = Integer.MAX_VALUE;
  private double queuedMs = FIRST_QUEUED_MS;
  private long open;

  /** A handoff needs {@code roundTripMs} for the network, by the latest pings. */
  Outlet(String zone, int outlets, IntSupplier roundTripMs) {
    this.zone = zone;
    this.leastWindow = Math.max(LEAST_WINDOW, LEAST_WINDOWS_TOGETHER / outlets);
    this.roundTripMs = roundTripMs;
  }

  static int weight(JobRow row) {
    return 1 + row.getStay().getStateBytes() / BYTES_PER_UNIT;
  }

  /** By Little's law, the link and the queues hold jobs in proportion to the time spent in each. */
  boolean hasRoom() {
    double linkPerQueued = floorMs() / Math.max(LEAST_QUEUED_MS, queuedMs);
    return open < leastWindow * Math.max(1, QUEUED_SHARE * (1 + linkPerQueued));
  }

  void onTaken(int weight) {
    open += weight;
  }

  void onUnsealed(int weight) {
    open -= weight;
  }

  /** Averages the time in the queues over about one window of jobs. */
  void onEnded(int weight, long tookMs) {
    leastRoundTripMs = floorMs();
    queuedMs += (tookMs - leastRoundTripMs - queuedMs) * weight / Math.max(open, leastWindow);
    open -= weight;
  }

  /** Pings queue too, and a busy peer must not pass for a distant one. */
  private int floorMs() {
    return Math.min(leastRoundTripMs, roundTripMs.getAsInt());
  }
}

package custody.core.peers;

import custody.api.Reply;
import custody.core.Feature;
import custody.core.Format;
import java.util.OptionalLong;

/**
 * When a shard last took no payments. Steps that are overdue just after that are not a worker's
 * fault.
 */
final class Stoppage {
  /** Several probes. */
  private static final int SILENT_MS = 5000;

  /** Time for workers to try again, and to report. */
  private static final int RECOVERY_MS = 10_000;

  private long answeredMs = Long.MAX_VALUE / 2;
  private long stoppedMs = Long.MIN_VALUE / 2;

  /** A shard that has halted or is waiting gives no mark. One in recovery ships nothing yet. */
  void onProbeAnswered(Reply reply, Format format, long nowMs) {
    boolean isRecovering = format.has(Feature.SINK_RECOVERY) && !reply.getAdvance().hasShipping();
    if (!reply.hasMark() || isRecovering || nowMs - answeredMs >= SILENT_MS) {
      stoppedMs = nowMs;
    }
    answeredMs = nowMs;
  }

  /** How long ago the shard last answered a probe, if it has. */
  OptionalLong silenceMs(long nowMs) {
    return answeredMs > nowMs ? OptionalLong.empty() : OptionalLong.of(nowMs - answeredMs);
  }

  boolean isRecent(long nowMs) {
    return nowMs - stoppedMs < RECOVERY_MS;
  }
}

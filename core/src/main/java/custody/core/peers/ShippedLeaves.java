package custody.core.peers;

import custody.api.Shipping;
import org.jspecify.annotations.Nullable;

/** R10: which of the zone's records one shard has in its off-site log, as its probes show. */
public final class ShippedLeaves {
  /** Five times the usual lag. */
  private static final int BEHIND_MS = 1000;

  /** The shard had confirmed every record below the leaf when it answered with this. */
  private record Sample(long leaf, Shipping answer, long atMs) {}

  private @Nullable Sample awaited;
  private long below;
  private boolean isBehind;
  private boolean isWithoutLog;

  /** No record below this leaf awaits shipping. A new leader starts from 0. */
  public long below() {
    return isWithoutLog ? Long.MAX_VALUE : below;
  }

  /** Whether the log lags by far more than usual. */
  public boolean isBehind() {
    return isBehind;
  }

  /** Takes the answer to a probe that was sent once all records below the leaf were confirmed. */
  void onAnswer(long confirmedBelow, Shipping now, long nowMs) {
    isWithoutLog = now.getWithoutLog();
    if (awaited != null && awaited.answer().getRecovery() != now.getRecovery()) {
      awaited = null;
    }
    if (awaited != null && awaited.answer().getDecided() <= now.getShipped()) {
      below = awaited.leaf();
      awaited = null;
    }
    if (now.getDecided() <= now.getShipped()) {
      below = confirmedBelow;
    } else if (awaited == null) {
      awaited = new Sample(confirmedBelow, now, nowMs);
    }
    isBehind = awaited != null && nowMs - awaited.atMs() >= BEHIND_MS;
  }
}

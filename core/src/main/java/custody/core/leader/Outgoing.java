package custody.core.leader;

import custody.api.RecordType;
import custody.core.rows.Transfer;
import org.jspecify.annotations.Nullable;

/** An unsettled transfer, and what this leader has done and heard about it. */
final class Outgoing {
  final Transfer transfer;
  final long sealedMs;
  boolean reclaiming;
  boolean settled;

  /** The lane in whose queue it waits, if any. */
  @Nullable Lane queuedOn;

  /** A certified verdict that the log may not have yet. */
  @Nullable RecordType verdict;

  Outgoing(Transfer transfer, long sealedMs) {
    this.transfer = transfer;
    this.sealedMs = sealedMs;
    this.reclaiming = transfer.getReclaim();
  }

  String job() {
    return transfer.getSeal().getJob();
  }
}

package custody.core.leader;

import custody.core.rows.Stay;
import custody.core.rows.Transfer;

/** One of the two streams to a peer. A backlog or a big state holds up only the bulk one. */
public enum Lane {
  EXPRESS,
  BULK;

  /** With its seal, this fits TCP's first window, so what follows it loses no round trip. */
  private static final int EXPRESS_STATE_BYTES = 8 << 10;

  static Lane of(Transfer transfer) {
    return transfer.getDrain().isEmpty() && !isBig(transfer.getStay()) ? EXPRESS : BULK;
  }

  static boolean isBig(Stay stay) {
    return stay.getStateBytes() > EXPRESS_STATE_BYTES;
  }
}

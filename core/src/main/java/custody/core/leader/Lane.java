package custody.core.leader;

import custody.core.rows.Stay;
import custody.core.rows.Transfer;

/** One of the two streams to a peer. A backlog or a big state holds up only the bulk one. */
public enum Lane {
  EXPRESS,
  BULK;

  /** With its seal, this fits TCP's first window, so what follows it loses no round trip. */
  private static final int EXPRESS_STATE_BYTES = 8 << 10;

  private static final int BYTES_PER_CHAINED_RECORD = 170;

  static Lane of(Transfer transfer) {
    return transfer.getDrain().isEmpty() && parcelBytes(transfer) <= EXPRESS_STATE_BYTES
        ? EXPRESS
        : BULK;
  }

  /** An estimate, so that a long chain is batched and kept out of others' way as a big state is. */
  static int parcelBytes(Transfer transfer) {
    return transfer.getStay().getStateBytes()
        + Math.toIntExact(transfer.getSeal().getPosition() * BYTES_PER_CHAINED_RECORD);
  }

  static boolean isBig(Stay stay) {
    return stay.getStateBytes() > EXPRESS_STATE_BYTES;
  }
}

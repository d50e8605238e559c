package custody.core.leader;

import custody.core.rows.Stay;

/** One of the two streams to a peer. A backlog or a big state holds up only the bulk one. */
public enum Lane {
  EXPRESS,
  BULK;

  private static final int EXPRESS_STATE_BYTES = 64 << 10;

  static boolean isBig(Stay stay) {
    return stay.getStateBytes() > EXPRESS_STATE_BYTES;
  }
}

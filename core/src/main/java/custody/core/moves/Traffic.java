package custody.core.moves;

import custody.core.leader.Lane;
import custody.core.peers.Channel;

/** Kinds of run. Each has its own share of every limit, so that none waits for another. */
enum Traffic {
  SMALL,
  MEDIUM,
  HUGE,
  DRAIN;

  private static final int MEDIUM_BYTES = 256 << 10;

  /** A drain fills whatever it is given, whereas requests come in bursts and someone is waiting. */
  private static final int REQUESTS_SHARE = 4;

  static Traffic of(Cause cause, int stateBytes) {
    if (cause.isDrain()) {
      return DRAIN;
    }
    return isSmall(stateBytes) ? SMALL : stateBytes <= MEDIUM_BYTES ? MEDIUM : HUGE;
  }

  static boolean isSmall(int stateBytes) {
    return stateBytes <= Channel.SMALL_BYTES;
  }

  int share() {
    return this == DRAIN ? 1 : REQUESTS_SHARE;
  }

  Lane lane() {
    return this == SMALL ? Lane.EXPRESS : Lane.BULK;
  }
}

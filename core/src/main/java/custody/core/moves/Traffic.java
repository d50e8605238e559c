package custody.core.moves;

import custody.core.peers.Channel;
import custody.core.term.Lane;

/** Kinds of run. Each has its own share of every limit, so that none waits for another. */
public enum Traffic {
  /** Requests, by the size of the state. */
  SMALL,
  MEDIUM,
  HUGE,
  /** Drains, and requests that have piled up behind a fault. */
  BACKLOG;

  private static final int MEDIUM_BYTES = 256 << 10;

  /**
   * A backlog fills whatever it is given, whereas requests come in bursts and someone is waiting.
   */
  private static final int REQUESTS_SHARE = 4;

  /** The same bytes of small states stop far more jobs. */
  private static final int SMALL_SHARE = 2;

  public static Traffic of(int stateBytes) {
    return isSmall(stateBytes) ? SMALL : stateBytes <= MEDIUM_BYTES ? MEDIUM : HUGE;
  }

  static boolean isSmall(int stateBytes) {
    return stateBytes <= Channel.SMALL_BYTES;
  }

  int share() {
    return switch (this) {
      case BACKLOG -> 1;
      case SMALL -> SMALL_SHARE;
      case MEDIUM, HUGE -> REQUESTS_SHARE;
    };
  }

  Lane lane() {
    return this == SMALL ? Lane.EXPRESS : Lane.BULK;
  }
}

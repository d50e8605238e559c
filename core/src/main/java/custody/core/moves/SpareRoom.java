package custody.core.moves;

import custody.core.term.Term;

/**
 * Room for refused moves beyond the zone's store of them. It comes with time, so that every request
 * can get an outcome, and a script in a loop still fills the disk only slowly.
 */
final class SpareRoom {
  private static final int EACH_MS = 100;
  private static final int SAVED_MS = 60_000;

  private final Term term;
  private long spentUpToMs;

  SpareRoom(Term term) {
    this.term = term;
    this.spentUpToMs = term.nowMs();
  }

  /** Whether there is room for one more. */
  boolean take() {
    long nextMs = Math.max(spentUpToMs, term.nowMs() - SAVED_MS) + EACH_MS;
    if (nextMs > term.nowMs()) {
      return false;
    }
    spentUpToMs = nextMs;
    return true;
  }
}

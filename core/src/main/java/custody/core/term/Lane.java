package custody.core.term;

/** A class of calls to a peer. None waits behind the calls of a class that is listed after it. */
public enum Lane {
  EXPRESS,
  /** Backlogs and big states. */
  BULK,
  /** States of jobs that still run. They get only what the lanes above leave of a link. */
  AHEAD,

  /** Work that nobody waits for. It gets only what the others leave of a link. */
  BACKGROUND
}

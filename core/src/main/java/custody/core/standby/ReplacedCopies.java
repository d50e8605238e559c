package custody.core.standby;

import custody.api.RecordType;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;

/**
 * Frees disk early while jobs arrive of which the zone has older copies, as when a takeover is
 * undone. So the zone needs no room for both.
 */
final class ReplacedCopies {
  /** Two of the eraser's rounds, then a compaction of the log, and a sweep of the value files. */
  private static final int FREED_WITHIN_MS = 100_000;

  private final Term term;
  private final Eraser eraser;
  private long freedByMs = Long.MIN_VALUE;

  ReplacedCopies(Term term, Eraser eraser) {
    this.term = term;
    this.eraser = eraser;
  }

  /** With ample disk it leaves the copy to the sweep, and spares each arrival a read. */
  void onHeld(ZoneJob job) {
    if (job.type() == RecordType.ADMIT
        && !term.state().copies().isEmpty()
        && term.state().room().isGettingShortOfDisk()
        && term.state().copies().find(job.id()) != null) {
      eraser.add(job.id());
      freedByMs = term.nowMs() + FREED_WITHIN_MS;
    }
  }

  /** Whether a job that finds no disk here should wait for some. */
  boolean maySoonFreeDisk() {
    return term.nowMs() < freedByMs && term.state().room().isGettingShortOfDisk();
  }
}

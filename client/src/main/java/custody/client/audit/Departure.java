package custody.client.audit;

import custody.api.CustodyRecord;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to move a job out of a zone.
 *
 * @param seal names the job, the destination (its peer), the time, who asked and why
 * @param verdict the destination's Admit or Abort, if it was found
 */
public record Departure(CustodyRecord seal, Outcome outcome, @Nullable CustodyRecord verdict) {
  /** What the destination made of the seal. */
  public enum Outcome {
    ADMITTED,
    ABORTED,
    /** The destination has no verdict yet. */
    UNSETTLED,
    /** The destination is unreachable or was restored, and the sender has no copy of a verdict. */
    UNKNOWN
  }
}

package custody.client.audit;

import custody.api.CustodyRecord;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to move a job out of a zone, or the loss of one to a standby.
 *
 * @param seal names the job, the destination (its peer), the time, who asked and why. If the
 *     outcome is {@code BY_TAKEOVER}, it is that Takeover
 * @param verdict the destination's Admit or Abort, if it was found
 */
public record Departure(CustodyRecord seal, Outcome outcome, @Nullable CustodyRecord verdict) {
  /** How it ended. */
  public enum Outcome {
    ADMITTED,
    ABORTED,
    /** The destination has no verdict yet. */
    UNSETTLED,
    /** The destination is unreachable or was restored, and the sender has no copy of a verdict. */
    UNKNOWN,
    /** A Takeover came in place of the move. The state may have reached the destination. */
    TAKEN_OVER,
    /** No move: a standby took the job over. */
    BY_TAKEOVER
  }

  /** The zone that the job was sent to, or that took it over. */
  public String destination() {
    return outcome == Outcome.BY_TAKEOVER ? seal.getZone() : seal.getPeer();
  }
}

package custody.core.zone;

import custody.core.Refused;
import org.jspecify.annotations.Nullable;

/**
 * The result of one command.
 *
 * @param refusal why it changed nothing, if it was refused
 * @param leaves of the verdicts on envelopes, new or stored; or of new Creates or Seals. For
 *     copies, the places in the command of those that are stored
 */
@SuppressWarnings("ArrayRecordComponent") // None is changed or compared.
public record Applied(@Nullable Refused refusal, long[] leaves) {
  static final Applied OK = new Applied(null, new long[0]);

  private static final String OUTDATED = "the zone's policy has changed; try again";

  static Refused outdated() {
    return Refused.notNow(OUTDATED);
  }

  /** Whether the leader decided it by something that has since changed, and must decide again. */
  public boolean isOutdated() {
    return refusal != null && refusal.reason().equals(OUTDATED);
  }

  /** Throws the refusal, if there is one. */
  public void check() {
    if (refusal != null) {
      throw refusal;
    }
  }
}

package custody.core.leader;

import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.core.Committed;
import custody.lineage.OpenBundle;
import org.jspecify.annotations.Nullable;

/**
 * A peer's answer, with the work on it that needs no state already done, so any thread can do that.
 */
public record Heard(PeerAnswer answer, @Nullable OpenBundle verdicts) {
  /** An answer that is too big for the log is heard as an empty one. */
  public static Heard of(PeerAnswer answer) {
    if (answer.getSerializedSize() > Limits.REQUEST_BYTES) {
      return new Heard(PeerAnswer.getDefaultInstance(), null);
    }
    return new Heard(answer, answer.hasVerdicts() ? Committed.tryOpen(answer.getVerdicts()) : null);
  }
}

package custody.core.leader;

import custody.api.PeerAnswer;
import custody.core.Committed;
import custody.lineage.OpenBundle;
import org.jspecify.annotations.Nullable;

/**
 * A peer's answer, with the work on it that needs no state already done, so any thread can do that.
 */
public record Heard(PeerAnswer answer, @Nullable OpenBundle verdicts) {
  public static Heard of(PeerAnswer answer) {
    return new Heard(answer, answer.hasVerdicts() ? Committed.tryOpen(answer.getVerdicts()) : null);
  }
}

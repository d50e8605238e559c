package custody.client.worker;

import custody.api.Effects;
import custody.api.Limits;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Why a worker fails a job for a step's result, worded to follow "the step". {@link JobTester}
 * shares these with the worker, and {@link Effects} with the sink.
 */
@NullMarked
final class StepLimits {
  private StepLimits() {}

  /** Null if there is none. It holds for a replay too. */
  static @Nullable String objection(@Nullable Step step, boolean isLive) {
    if (step == null) {
      return "returned null: return a Step.Continue or a Step.Finish";
    } else if (!isLive && (step instanceof Step.SleepUntil || step instanceof Step.Await)) {
      return "names an instant, which only a LiveJob may do";
    } else if (step instanceof Step.Ongoing next && next.state().size() > Limits.STATE_BYTES) {
      return "made " + next.state().size() + " bytes of state: the limit is " + Limits.STATE_BYTES;
    }
    return Effects.excess(step.effects());
  }

  /** The one objection for which a live job's step is tried with half of its instructions. */
  static @Nullable String excessOfEffects(@Nullable Step step) {
    return step == null ? null : Effects.excess(step.effects());
  }

  /** An earlier release may have paid such a step, and its replay must pass. */
  static @Nullable String objectionIfNew(Step step) {
    return step.effects().stream().anyMatch(Effects::hasHalfCharacter)
        ? "made an effect with half of a character in its text: cut text between characters"
        : null;
  }
}

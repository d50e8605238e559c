package custody.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one step may pay. Workers ask first, so that a bad step fails only its own job. */
public final class Effects {
  private Effects() {}

  /** Why the sink refuses a step with these effects, worded to follow "the step", or null. */
  public static @Nullable String objection(List<Effect> effects) {
    if (effects.size() > Limits.EFFECTS_PER_STEP) {
      return "made " + effects.size() + " effects: the limit is " + Limits.EFFECTS_PER_STEP;
    }
    long bytes = 0;
    // A ledger in SQL has no way to keep either, and must hold exactly what was paid.
    for (Effect effect : effects) {
      if (hasNul(effect.getPayer())
          || hasNul(effect.getPayee())
          || hasNul(effect.getCurrency())
          || hasNul(effect.getReference())) {
        return "made an effect with a NUL character in its text: leave it out";
      }
      if (!effect.getUnknownFields().isEmpty()) {
        return "made an effect with a field that this release does not know: leave it out";
      }
      bytes += effect.getSerializedSize();
    }
    return bytes > Limits.EFFECT_BYTES_PER_STEP
        ? "made " + bytes + " bytes of effects: the limit is " + Limits.EFFECT_BYTES_PER_STEP
        : null;
  }

  private static boolean hasNul(String text) {
    return text.indexOf(0) >= 0;
  }
}

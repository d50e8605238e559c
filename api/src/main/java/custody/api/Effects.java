package custody.api;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one step may pay. Workers check the size too, so that a step always fits in a request. */
public final class Effects {
  private Effects() {}

  /** Why the sink refuses a step with these effects, worded to follow "the step", or null. */
  public static @Nullable String objection(List<Effect> effects) {
    String excess = excess(effects);
    if (excess != null) {
      return excess;
    }
    for (Effect effect : effects) {
      String objection = objection(effect);
      if (objection != null) {
        return "made an effect " + objection;
      }
    }
    return null;
  }

  /** The objection to their size alone, by limits that every release has had. */
  public static @Nullable String excess(List<Effect> effects) {
    if (effects.size() > Limits.EFFECTS_PER_STEP) {
      return "made " + effects.size() + " effects: the limit is " + Limits.EFFECTS_PER_STEP;
    }
    long bytes = 0;
    for (Effect effect : effects) {
      bytes += effect.getSerializedSize();
    }
    if (bytes > Limits.EFFECT_BYTES_PER_STEP) {
      return "made " + bytes + " bytes of effects: the limit is " + Limits.EFFECT_BYTES_PER_STEP;
    }
    return null;
  }

  /** Only the worker can tell, since the sink gets the text once it has been changed. */
  public static boolean hasHalfCharacter(Effect effect) {
    return anyText(effect, Texts::hasHalfCharacter);
  }

  private static @Nullable String objection(Effect effect) {
    // SQL can keep neither of the first two, and must hold exactly what was paid.
    if (anyText(effect, text -> text.indexOf(0) >= 0)) {
      return "with a NUL character in its text: leave it out";
    }
    if (!effect.getUnknownFields().isEmpty()) {
      return "with a field that this release does not know: leave it out";
    }
    if (effect.getAmount() < 0) {
      return "with a negative amount: to pay the other way, swap its payer and payee";
    }
    if (effect.getPayer().isBlank()
        || effect.getPayee().isBlank()
        || effect.getCurrency().isBlank()) {
      return "that lacks a payer, a payee or a currency: give all three";
    }
    return null;
  }

  private static boolean anyText(Effect effect, Predicate<String> test) {
    return test.test(effect.getPayer())
        || test.test(effect.getPayee())
        || test.test(effect.getCurrency())
        || test.test(effect.getReference());
  }
}

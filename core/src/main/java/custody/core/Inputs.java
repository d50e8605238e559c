package custody.core;

import custody.api.Limits;
import custody.lineage.Labels;
import java.util.Map;

/** Checks on what callers send. Each throws {@link Refused}. */
public final class Inputs {
  private Inputs() {}

  public static String name(String field, String text) {
    if (!Limits.isName(text)) {
      throw Refused.invalid(
          "%s must be 1 to %d characters, with no control characters and no space at either end"
              .formatted(field, Limits.NAME_CHARS));
    }
    return text;
  }

  public static String reason(String text) {
    atMost("the reason", text.length(), Limits.REASON_CHARS, "characters");
    return text;
  }

  /** Returns the labels in the form that records hold. */
  public static String labels(Map<String, String> labels) {
    try {
      return Labels.encode(labels);
    } catch (IllegalArgumentException e) {
      throw Refused.invalid(String.valueOf(e.getMessage()));
    }
  }

  public static void atMost(String what, long size, long limit, String unit) {
    if (size > limit) {
      throw Refused.invalid("%s has %d %s; send at most %d".formatted(what, size, unit, limit));
    }
  }

  public static int pageSize(int asked) {
    return asked <= 0 ? Limits.PAGE_ITEMS : Math.min(asked, Limits.PAGE_ITEMS);
  }
}

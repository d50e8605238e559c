package custody.core.policy;

import org.jspecify.annotations.Nullable;

/**
 * What a rule says of one job: true, false or neither.
 *
 * @param failure why it says neither, such as a missing label
 */
public record Ruling(boolean allows, @Nullable String failure) {
  private static final Ruling TRUE = new Ruling(true, null);
  private static final Ruling FALSE = new Ruling(false, null);

  public static Ruling of(boolean allows) {
    return allows ? TRUE : FALSE;
  }

  public static Ruling failed(String why) {
    return new Ruling(false, why);
  }

  public boolean forbids() {
    return !allows && failure == null;
  }
}

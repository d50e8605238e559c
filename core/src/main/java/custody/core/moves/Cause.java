package custody.core.moves;

/**
 * Why some jobs move. The Seals of one run share it.
 *
 * @param drain empty unless a drain took them
 */
public record Cause(String requestedBy, String reason, String drain) {
  /** Of moves that an earlier leader sealed. */
  static Cause inherited(String drain) {
    return new Cause("", "", drain);
  }

  boolean isDrain() {
    return !drain.isEmpty();
  }
}

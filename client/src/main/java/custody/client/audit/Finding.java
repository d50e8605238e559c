package custody.client.audit;

/**
 * Something that an audit found wrong.
 *
 * @param subject the job or, for a tree, the zone
 */
public record Finding(Check check, String subject, String problem) {
  /** The three things that an audit checks. */
  public enum Check {
    CHAIN,
    HOLDER,
    TREE
  }
}

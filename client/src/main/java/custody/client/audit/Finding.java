package custody.client.audit;

/**
 * Something that an audit found wrong.
 *
 * @param subject the job; for a tree, the zone; for a ledger, the shard
 */
public record Finding(Check check, String subject, String problem) {
  /** The things that an audit checks. */
  public enum Check {
    CHAIN,
    HOLDER,
    TREE,
    LEDGER
  }
}

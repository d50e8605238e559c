package custody.core.sink.restore;

/** A copy of a shard's decisions that is kept elsewhere. A restored shard would be behind it. */
public interface OutsideCopy {
  enum State {
    /** The shard has no such copy. */
    ABSENT,
    /** It has one, which this leader has not been able to compare with the shard. */
    UNCOMPARED,
    /** This leader has seen that the copy is not ahead of the shard. */
    COMPARED
  }

  State state();
}

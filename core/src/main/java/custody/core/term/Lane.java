package custody.core.term;

/** One of the two streams to a peer. A backlog or a big state holds up only the bulk one. */
public enum Lane {
  EXPRESS,
  BULK
}

package custody.replication.raft;

import custody.replication.proto.HardState;

/** What a replica must not forget. */
public interface StableStore {
  Log log();

  HardState state();

  /** Replaces the state, durably. */
  void save(HardState state);

  /** Whether the group has yet to begin, so that having no entries is no loss. */
  boolean isFounding();
}

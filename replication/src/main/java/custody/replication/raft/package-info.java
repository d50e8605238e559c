/**
 * Raft, with trial votes, joint membership changes and R11. Nothing here has a thread, clock,
 * socket or file, so tests run it from a seed. Start at {@link custody.replication.raft.Raft}.
 */
@NullMarked
package custody.replication.raft;

import org.jspecify.annotations.NullMarked;

/**
 * MicroRaft, fitted to this module's log and links, and put behind the gate of R11. Nothing here
 * has a thread, clock, socket or file, so tests run it from a seed. Start at {@link
 * custody.replication.raft.Raft}.
 */
@NullMarked
package custody.replication.raft;

import org.jspecify.annotations.NullMarked;

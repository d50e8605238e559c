/** The Raft library, fitted to this module's log, links and gate. */
@NullMarked
package custody.replication.raft;

import org.jspecify.annotations.NullMarked;

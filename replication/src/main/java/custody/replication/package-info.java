/** A replicated state machine on Raft and RocksDB, whose replicas distrust their disks (R11). */
@NullMarked
package custody.replication;

import org.jspecify.annotations.NullMarked;

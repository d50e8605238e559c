/** The state machine's rows, in RocksDB behind an in-memory overlay. */
@NullMarked
package custody.replication.rows;

import org.jspecify.annotations.NullMarked;

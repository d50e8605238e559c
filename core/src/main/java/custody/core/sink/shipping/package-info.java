/** The copies of the ledger that leave the shard: its off-site log and its database. */
@NullMarked
package custody.core.sink.shipping;

import org.jspecify.annotations.NullMarked;

/** The shard's rows, and the rules by which records extend chains and steps are paid. */
@NullMarked
package custody.core.sink.ledger;

import org.jspecify.annotations.NullMarked;

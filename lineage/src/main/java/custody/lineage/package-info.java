/** Custody records, the rule that chains them, and the Merkle proofs and signatures behind them. */
@NullMarked
package custody.lineage;

import org.jspecify.annotations.NullMarked;

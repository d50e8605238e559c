/** The commands that fetch and check lineages and the ledger. */
@NullMarked
package custody.cli.evidence;

import org.jspecify.annotations.NullMarked;

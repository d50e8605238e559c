/** Commands that look after the sink's ledger. */
@NullMarked
package custody.cli.ledger;

import org.jspecify.annotations.NullMarked;

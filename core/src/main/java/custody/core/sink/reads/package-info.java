/** Calls that read the ledger, a page at a time. */
@NullMarked
package custody.core.sink.reads;

import org.jspecify.annotations.NullMarked;

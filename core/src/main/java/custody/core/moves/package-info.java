/** Moves, in runs: from the request to "done" at the sender, and to the verdict at the receiver. */
@NullMarked
package custody.core.moves;

import org.jspecify.annotations.NullMarked;

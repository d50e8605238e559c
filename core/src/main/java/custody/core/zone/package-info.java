/** A zone's replicated state, which changes only by applying log entries. */
@NullMarked
package custody.core.zone;

import org.jspecify.annotations.NullMarked;

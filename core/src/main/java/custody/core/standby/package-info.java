/** A leader's work on standby copies: making them, storing other zones', and erasing them. */
@NullMarked
package custody.core.standby;

import org.jspecify.annotations.NullMarked;

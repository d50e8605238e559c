/** Drains and evictions, which choose jobs and destinations and feed them to runs. */
@NullMarked
package custody.core.drains;

import org.jspecify.annotations.NullMarked;

/** Checks the promises and measures speed, from a raw record alone. */
@NullMarked
package custody.drill.check;

import org.jspecify.annotations.NullMarked;

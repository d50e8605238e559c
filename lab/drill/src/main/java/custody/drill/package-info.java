/** Clusters of real processes on one machine. */
@NullMarked
package custody.drill;

import org.jspecify.annotations.NullMarked;

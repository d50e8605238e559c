/** The names by which the simulator and the drill report a broken promise. */
@NullMarked
package custody.promises;

import org.jspecify.annotations.NullMarked;

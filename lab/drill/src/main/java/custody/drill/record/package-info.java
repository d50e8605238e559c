/** The raw record that a drill leaves on disk. */
@NullMarked
package custody.drill.record;

import org.jspecify.annotations.NullMarked;

/** The sink's rules: one chain for each job, and each step paid once. */
@NullMarked
package custody.core.sink;

import org.jspecify.annotations.NullMarked;

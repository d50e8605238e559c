/** R11: what a replica that has just started may do. */
@NullMarked
package custody.replication.gate;

import org.jspecify.annotations.NullMarked;

/** Plays a scenario against a cluster, as a client, and records what happens. */
@NullMarked
package custody.drill.run;

import org.jspecify.annotations.NullMarked;

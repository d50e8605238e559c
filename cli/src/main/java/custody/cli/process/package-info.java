/** The commands that run a replica or a worker. */
@NullMarked
package custody.cli.process;

import org.jspecify.annotations.NullMarked;

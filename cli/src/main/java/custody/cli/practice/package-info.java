/** Moves between make-believe sites in memory, by which a replica warms its code. */
@NullMarked
package custody.cli.practice;

import org.jspecify.annotations.NullMarked;

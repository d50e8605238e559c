/** The commands that write, run and check scenarios. */
@NullMarked
package custody.cli.drill;

import org.jspecify.annotations.NullMarked;

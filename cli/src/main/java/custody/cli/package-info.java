/** The `custody` command. */
@NullMarked
package custody.cli;

import org.jspecify.annotations.NullMarked;

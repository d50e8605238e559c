/** The web console's server. Its pages are in {@code src/main/console}. */
@NullMarked
package custody.cli.console;

import org.jspecify.annotations.NullMarked;

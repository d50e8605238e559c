/** The commands that read and check history, and change nothing. */
@NullMarked
package custody.cli.evidence;

import org.jspecify.annotations.NullMarked;

/** The commands that create, find and move jobs. */
@NullMarked
package custody.cli.job;

import org.jspecify.annotations.NullMarked;

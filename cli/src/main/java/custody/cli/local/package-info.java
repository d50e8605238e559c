/** A whole federation on one machine. */
@NullMarked
package custody.cli.local;

import org.jspecify.annotations.NullMarked;

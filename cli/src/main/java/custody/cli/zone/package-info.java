/** The commands that watch, drain and govern a zone. */
@NullMarked
package custody.cli.zone;

import org.jspecify.annotations.NullMarked;

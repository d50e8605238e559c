/** The files in which the sink keeps old payments. */
@NullMarked
package custody.server.archive;

import org.jspecify.annotations.NullMarked;

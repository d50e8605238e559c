/** The process of one replica, of a zone or of the sink: the shell around the pure core. */
@NullMarked
package custody.server;

import org.jspecify.annotations.NullMarked;

/** How a zone's leader talks to other zones and to the sink, and sends again what is lost. */
@NullMarked
package custody.core.peers;

import org.jspecify.annotations.NullMarked;

/** What the zone's and the sink's rules share. Nothing here has sockets, threads or clocks. */
@NullMarked
package custody.core;

import org.jspecify.annotations.NullMarked;

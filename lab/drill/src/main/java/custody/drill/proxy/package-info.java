/** A network between a drill's processes that delays, caps, loses, repeats and cuts traffic. */
@NullMarked
package custody.drill.proxy;

import org.jspecify.annotations.NullMarked;

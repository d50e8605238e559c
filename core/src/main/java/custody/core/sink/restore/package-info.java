/** How a shard finds out that it has lost data, and how it is recovered. */
@NullMarked
package custody.core.sink.restore;

import org.jspecify.annotations.NullMarked;

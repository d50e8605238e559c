/** How a shard knows the date, so that no step is paid early (R12). */
@NullMarked
package custody.core.sink.time;

import org.jspecify.annotations.NullMarked;

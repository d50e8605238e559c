/** What the sink keeps for {@code custody deliver}: its place, and the bank's answers. */
@NullMarked
package custody.core.sink.delivery;

import org.jspecify.annotations.NullMarked;

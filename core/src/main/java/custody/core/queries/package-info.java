/** What a leader tells readers. It works in slices, which come after moves and payments. */
@NullMarked
package custody.core.queries;

import org.jspecify.annotations.NullMarked;

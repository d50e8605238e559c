/** What a zone's leader tells readers. It works in slices, which come after moves. */
@NullMarked
package custody.core.queries;

import org.jspecify.annotations.NullMarked;

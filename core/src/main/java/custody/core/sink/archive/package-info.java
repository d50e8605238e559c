/** Old payments and records, which are kept in files outside the replicas. */
@NullMarked
package custody.core.sink.archive;

import org.jspecify.annotations.NullMarked;

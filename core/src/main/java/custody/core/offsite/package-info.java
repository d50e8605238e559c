/** The files of a shard's off-site log, on any storage that can create a file only once. */
@NullMarked
package custody.core.offsite;

import org.jspecify.annotations.NullMarked;

/**
 * A zone leader's part in the recovery of a restored zone (Z4). {@link
 * custody.core.restore.Recoveries} is the way in.
 */
@NullMarked
package custody.core.restore;

import org.jspecify.annotations.NullMarked;

/**
 * A zone leader's part in takeovers (T7 to T9). {@link custody.core.takeover.Takeovers} is the way
 * in.
 */
@NullMarked
package custody.core.takeover;

import org.jspecify.annotations.NullMarked;

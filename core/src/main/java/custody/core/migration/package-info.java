/** Takes over what earlier releases stored. */
@NullMarked
package custody.core.migration;

import org.jspecify.annotations.NullMarked;

/** The mark of a test that shows an open bug. */
@NullMarked
package custody.knownbug;

import org.jspecify.annotations.NullMarked;

/** What all the parts of a zone's leader share for one term. */
@NullMarked
package custody.core.term;

import org.jspecify.annotations.NullMarked;

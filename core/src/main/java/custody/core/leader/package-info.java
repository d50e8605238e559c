/** Joins the parts of a zone's leader. All of it is volatile, and rebuilt from the state (R4). */
@NullMarked
package custody.core.leader;

import org.jspecify.annotations.NullMarked;

/** How a zone's leader starts and stops jobs on its workers. All of it is volatile (R4). */
@NullMarked
package custody.core.workers;

import org.jspecify.annotations.NullMarked;

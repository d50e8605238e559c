/** The stand-in job that drills and the demo run. */
@NullMarked
package custody.drill.job;

import org.jspecify.annotations.NullMarked;

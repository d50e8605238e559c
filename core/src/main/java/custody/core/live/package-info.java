/** What a zone's leader does to pause a job, query it or send it instructions. */
@NullMarked
package custody.core.live;

import org.jspecify.annotations.NullMarked;

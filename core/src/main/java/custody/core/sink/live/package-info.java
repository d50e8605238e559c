/** Live jobs: their inboxes, and what each step may see. */
@NullMarked
package custody.core.sink.live;

import org.jspecify.annotations.NullMarked;

/** The storage of the off-site log. */
@NullMarked
package custody.server.offsite;

import org.jspecify.annotations.NullMarked;

/** The handoff as a team would build it on etcd, to measure Custody against. */
@NullMarked
package baseline;

import org.jspecify.annotations.NullMarked;

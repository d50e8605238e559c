/** Runs Custody and the etcd baseline in turn, on the same moves. */
@NullMarked
package beside;

import org.jspecify.annotations.NullMarked;

/** Streams between the replicas of one group. */
@NullMarked
package custody.replication.link;

import org.jspecify.annotations.NullMarked;

/** What a replica must not forget: its log, term and vote. */
@NullMarked
package custody.replication.disk;

import org.jspecify.annotations.NullMarked;

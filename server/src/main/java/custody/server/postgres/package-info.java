/** Keeps the sink's ledger in PostgreSQL. The rules are those of {@code custody.core.sink}. */
@NullMarked
package custody.server.postgres;

import org.jspecify.annotations.NullMarked;

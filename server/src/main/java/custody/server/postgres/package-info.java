/** Feeds a PostgreSQL database from the sink's ledger. */
@NullMarked
package custody.server.postgres;

import org.jspecify.annotations.NullMarked;

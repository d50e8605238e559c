# The feed's reader skips payments in a restore by inserts

**Found by** the tester of clients (a model). While `pg_restore --clean` loaded a dump made with `--inserts`, the documented query missed 45,671 of 54,550 effects for good. The ledger was unharmed. 0.3.0 has it too.

**Cause.** Such a restore commits row by row, in the order of the old table's pages, where short rows fill earlier gaps. [An earlier fix](feed-skips-payments-in-a-restore.md) kept the sink out until the primary key was back, but nothing kept the reader out.

**Fix.** The documented query returns nothing while `custody.payments` has no primary key. It reads the catalog and the rows in one snapshot, and a restore adds the key after the last row. The sink can do nothing for the old query, since the restore makes the table itself, so the changelog has an upgrade step.

**Test.** `PostgresFaultTest.theManualsReaderSkipsNothingWhileARestoreAddsRowsOutOfOrder` takes the query from the manual, and keeps it prepared while the table is replaced. With the old query it misses a payment.

**Cost.** One look at the catalog in each query, and readers get nothing until the key is back.

**What is left,** by reading and not run: a dump made with both `--data-only` and `--inserts`, loaded into emptied tables that kept their keys. No query can tell that from the sink's own rows.

**The tester of the fix** (a model) missed none of 52,200 effects in a parallel restore of such a dump.

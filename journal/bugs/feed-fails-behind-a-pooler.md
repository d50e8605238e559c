# feed-fails-behind-a-pooler

**Found by** the tester of clients (a model). Rank 3.

**How it showed.** Behind PgBouncer in transaction mode, the feed failed with `prepared statement "S_1" already exists`, reconnected, and failed again. No row was lost.

**Cause.** The driver keeps a statement in the server's session from its fifth use, and a pooler changes the session between transactions.

**Fix.** `prepareThreshold` defaults to 0.
The tester also read that an unchecked exception of the driver would end the leader, since Guava wraps those in another class than checked ones. It is now a failure of the database like any other.

**Tests.** `PostgresFaultTest.noStatementIsKeptInTheSession` and `anUncheckedExceptionInACallIsTheDatabasesFailure` both failed before.

**Cost.** The server parses each statement anew. We did not measure that.

**A lead that was not run.** A dump made with `--inserts` and restored outside a transaction shows its rows one at a time, in the order of the table's pages. A reader that is behind the dump could pass a row that has yet to come. The sink takes no part in that, and an ordinary dump loads a table at once.

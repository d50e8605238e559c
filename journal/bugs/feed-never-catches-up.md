# The feed never catches up

**Found by** the tester of clients (a model). After 75 s of downtime, a database behind a 4 Mbit/s link got none of 80 missing steps, though the link carried 40 MiB.

**Cause.** A transaction took whole pages of up to 4 MiB, counted in protobuf bytes, which grow fourfold as rows. One that took over 10 s was sent again, no smaller.

**Fix.** `Feeder` counts rows as they are on the wire, and ends a transaction at any payment. It halves the size after any failure, since a role's limit or a proxy does not look like a timeout. It doubles it after a quick success, and adds an eighth after a slow one, so that a database that is always slow is not left with tiny transactions.

The first draft fed the last payment again on each new connection. That small success doubled the size, the next transaction failed, and so on for ever. The feed now remembers across connections where it left the tables.

**Test.** `PostgresFaultTest.aBacklogThatIsTooMuchForOneStatementIsFedInSmallerOnes`.

**Cost.** A backlog on a slow link meets a timeout now and then, as the size grows back.

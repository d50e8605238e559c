# An upgrade waits for a dead leader's lock

**Found by** the tester of the operator's tools (a model). The 0.2.0 sink was powered off in a transaction. The upgraded one paid nothing, and left another waiting backend at each try.

**Cause.** The copy locks `custody.ledger`, but did not first end earlier leaders' connections, as 0.2.0 and the feed do. Its timeout closed only its own end.

**Fix.** The copy ends every connection that is named for this sink, and takes such a name itself. The server times each statement out when the sink does. The feed shares both (`Sql.evict`, `Sql.begin`).

**Test.** `OldDatabaseTest.theLockOfALeaderThatWasPoweredOffIsTakenFromIt`.

**Cost.** None.

## A lead that was not a bug

The copy checks the tables only after it has shut 0.2.0 out of them. But 0.2.0 cannot open a replica's data once this release has, so checking first would give no way back. A database that fails the check is left unchanged but for that one row, and the copy goes on once it is recovered (`itPaysNothingUntilItHasASoundDatabase`).

# A locked feed uses up the database's connections

**Found by** the second tester of clients (a model), from the first one's lead. While a transaction held an exclusive lock on `custody.feed`, the sink left another blocked backend every 10 s, until nobody could log in.

**Cause.** The sink gave a statement up by closing its own end. A backend that waits for a lock does not notice that.

**Fix.** The feed [takes its tables' locks without waiting](feed-skips-payments-in-a-restore.md), and the server times each statement out when the sink does.

**Test.** `PostgresFaultTest.aLockedTableLeavesNoConnectionWaiting`.

**Cost.** `status` reports even a brief exclusive lock.

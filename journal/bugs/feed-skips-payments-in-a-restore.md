# The feed skips payments in a restore

**Found by** the tester of clients (a model). Across `pg_restore --clean`, the documented query missed 20 payments for good, and `status` was well.

**Cause.** The feed trusted its cursor. A dump loads `feed` first, so the sink appended new rows while the older ones were still being copied.

**Fix.** Checking the tables' last rows is not enough. An empty table may be one whose copy has failed, which must be filled, or one whose copy has yet to begin, which must not be: it has no key yet, so every row would be there twice. The key tells them apart, since a restore drops it first and adds it last. Each transaction now:

1. locks the three tables, without waiting, so that no deadlock can end the restore;
2. refuses to go on unless each has its primary key;
3. reads where each table ends. If that is not where it left them, it starts again from the lowest, and skips rows that are there.

**Tests.** `PostgresFaultTest.nothingIsAppendedWhileARestoreLoadsOlderRows` and `aTableThatARestoreLeftEmptyIsFedFromItsFirstRow`.

**Cost.** Three small statements more in each transaction. Each new leader feeds the last payment with effects again, and any after it. Rows that someone deletes from the middle of a table are still not noticed.

**The tester of the fix** (a model) ran seven kinds of restore under a reader, parallel and data-only ones among them. In six it read each row once. `pg_restore --clean -t payments` leaves no key, so the feed stops and `status` says why. After the database or the schema is dropped, the sink makes the tables first, so `pg_restore` exits with 1, though the data ends right.

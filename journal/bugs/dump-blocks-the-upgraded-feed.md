# A dump stops the feed after an upgrade

**Found by** a tester (a model), by reading. [The column `lines`](data-only-restore-skips-rows.md) caused it.

**How it showed.** In a test on real PostgreSQL, a transaction held the lock that `pg_dump` holds. An upgraded leader fed nothing until that ended.

**Cause.** Each of the feed's transactions began by adding the column, which needs the table to itself.

**Fix.** The feed inserts without the column for as long as the table lacks it. `LineCounter` tries to add it once a second, and then counts those steps like any others.

**Test.** `PostgresFaultTest.aDumpThatKeepsThatColumnOut…` fails without the fix.

**Cost.** During such a dump, the feed and the readers of `steps` wait for up to 200 ms in each second.

**The tester of the fix** (a model) left two leads, which nobody has tried. The waiting `ALTER TABLE` may make a parallel `pg_dump` give up, and a long autovacuum may keep the column out.

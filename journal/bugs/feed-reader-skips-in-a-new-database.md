# feed-reader-skips-in-a-new-database

**Found by** a tester (a model), on real processes of 0.4.0.

**How it showed.** The database was lost, and a whole dump of `INSERT` statements was loaded into a new one. The manual's query missed 179 of 348 payments.

**Cause.** The sink made the tables first, with their keys, so the query's test for the key guarded nothing.

**Fix.** The [new query](feed-misses-deleted-rows.md) waits while a step within its page is missing.

**Test.** `PostgresFaultTest.norWhileItLoadsOnlyData`, which also loads rows into tables that have their keys.

**Cost.** Readers must change their query.

**Turned down.** A trigger that refuses every insert but the feed's, which would protect the old query too. It would also refuse a restore of data alone, and its function would keep `pg_restore --clean` of an older dump from dropping the schema.

No tester has tried it yet.

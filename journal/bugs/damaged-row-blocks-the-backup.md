# A damaged row blocks the backup

**Found by** the tester of the sink's known leads (a model), on real processes.

**How it showed.** One sector of the leader's rows went bad. A new log had no backup after 90 s, and nothing repaired the replica.

**Cause.** The backup read a copy of the rows, whose damage was reported to nobody.

**Fix.** It is reported like any other, so the replica gives up its rows and copies sound ones. Such a copy is also opened with compaction off, since RocksDB would otherwise rewrite tables that are only hard links.

**Test.** `RowStoreTest.damageThatABackupMeetsIsReported` fails without the fix. Compaction has no test.

**Cost.** None.

**The tester of the fix.** No tester has tried it yet.

# A new log takes the old log's backup for its own

**Found by** the tester of the sink (a model), on real processes.

**How it showed.** The operator moved the header and the entries aside, and left `backups/`. The shard made no backup, and 55 payments were in neither the old one nor the new log.

**Cause.** A manifest did not name its log, and `init-offsite` looked only for entries.

**Fix.** `init-offsite` refuses a folder that has any part of a log. From format 6, a manifest has its log's id. In any format, the rolling check requires the log's first file after a backup to follow it.

**Test.** `ShipperTest.aNewLogDoesNotTakeTheOldOnesBackup` fails without the check.

**Cost.** 16 bytes in each file.

**The tester of the fix.** No tester has tried it yet.

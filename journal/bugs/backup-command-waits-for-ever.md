# `ledger backup` waited for ever

**Found by** the tester of the operator's tools (a model).

**How it showed.** The storage had room for the log's files, but not for a backup. `ledger backup` and `ledger check-backup` printed nothing and never ended, so a scheduled check never failed.

**Cause.** While an earlier backup is usable, the shard reports a failed try only as a problem of upkeep, which the command did not read.

**Fix.** The shard counts its failed tries, and the command fails when that count rises. Failing on the text alone would have refused an operator who had just freed the room, until the shard's next try up to 10 s later.

**Tests.** `BackupCommandTest` and `ShipperTest.eachFailedTryToReplaceABackupIsCounted`.

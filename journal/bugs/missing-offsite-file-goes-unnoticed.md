# A file that is missing from the middle of the off-site log goes unnoticed

**Found by** the tester of the sink (a model), who deleted one. `status` said that the shard was well, though it could not have been rebuilt.

**Cause.** The leader looked only at the log's last file, and read the backup's manifest once in each term. A missing part of the backup went unnoticed in the same way.

**Fix.** The leader keeps listing and reading the files that a recovery would read (`LogCheck`). If one is missing or damaged, the backup no longer counts. `status` fails and names the file, and the leader takes a new backup, which needs none of the old files.

**Test.** `ShipperTest.aMissingFileIsReportedUntilANewBackupMakesItNeedless` deletes each file in turn. It failed before.

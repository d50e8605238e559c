# A gap in the off-site log goes unnoticed

**Found by** the tester of the sink (a model), on real processes.

**How it showed.** File 6 of 55 was deleted or damaged. After 90 s `status` was well, though the ledger could not have been rebuilt.

**Cause.** The leader looked only at the last file, and read the backup's manifest once in a term.

**Fix.** `LogCheck` goes round the manifest, the parts and the later files. Listing finds a lost file soon, and reading finds a damaged one. The leader then takes a new backup, and `status` names the file until that has passed a check. A later leader takes the unfinished backup as a sign that the one before is no use.

**Test.** `ShipperTest.anyFileThatIsLostOrDamaged…` spoils each file in turn, and fails without the fix. `storageThatIsUnmountedForAMoment…` fails unless a flaw is seen twice. Seeds spoil files too, and the log must rebuild at their end.

**Cost.** The leader reads up to about 4 MiB a second from the storage. A busy shard writes nearly as much, so damage in a log of a week can take about a week to find. A second backup needs room, and nothing deletes the first.

**The tester of the fix.** The tester of the sink's fixes (a model) removed a file, emptied one of the backup and damaged the last. Each brought a new backup in 1 to 11 s, and 150 brief unmounts brought none.

# A backup that does not fit blocks the log

**Found by** the tester of the sink's known leads (a model), on real processes.

**How it showed.** A backup failed, and left a part of 2,904 KiB. The log filled the rest, and readers got nothing from then on.

**Cause.** Only the next try deleted the parts, and it had to create a manifest first.

**Fix.** A failed backup deletes its own parts, and the next try reuses its folder. A leader that has failed to ship for 5 s deletes any unfinished backup. The problem now stays in `status` between tries.

**Test.** `ShipperTest.aBackupThatDoesNotFit…` and `soDoesOneWhoseLeaderDied…` fail without the second rule, and `aBackupThatFailsDeletesItsPartsAtOnce` without the first.

**Cost.** Each try still fills the storage for a moment, every 10 s.

**What failed.** The first draft had only the first rule. Its test then hung in another way: the parts just fitted, the backup waited for the log to reach it, and the log had no room.

**The tester of the fix.** No tester has tried it yet.

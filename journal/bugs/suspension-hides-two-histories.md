# suspension-hides-two-histories

**Found by** the tester of [an earlier fix](waiting-false-replica-replaces-true-data.md) (a model), on real processes.

**How it showed.** As in that bug, but a replica was suspended at the backup and returned later. The false replica again overwrote both true disks.

**Cause.** The proof of two histories needs the same voters on both sides. It compared the indexes of their memberships, which a suspension or a return changes too.

**Fix.** It compares only the voters.

**Test.** `TwoHistoriesTest.norIfAReplicaWasSuspendedAndHasReturnedSinceTheBackup`, which failed before.

**Cost.** None.

**The tester of the fix.** The finder ran its script again, once, and it passed. Nobody else has read the fix.

# retired-key-returns-under-old-leader

**Found by** the tester of the fixes to keys (a model), on real processes. ac649db5, [the second fix for retired keys](retired-signing-key-comes-back.md), caused it.

**How it showed.** A zone's leader still ran 0.3.0. After a rotation, a replica lost its new key and kept the old file. This release's `keys rotate-signing` exited with 0, and the retired key was in force again.

**Cause.** Such a leader ignores the request for all rosters, and the command read the empty list as "nothing is retired".

**Fix.** Every zone has a roster, so an empty list means that the leader cannot say. The command then refuses to replace any replica's key, before it signs a roster, and says to finish upgrading the zone.

**Tests.** `KilledChangesTest.norOneOfWhichAnOldLeaderCannotTell`, which failed before the fix, and `aReplicaIsReplacedUnderAnOldLeader`.

**Cost.** Keys cannot rotate under an old leader, even after a theft. If a replica has a new key waiting, a change of replicas also stops before its roster, and must be run again after the upgrade. With `--from`, the outside check now rotates keys after the upgrade and not amid its faults. That mode has not been run since.

**Turned down.** Refusing every change of roster. A machine that dies during an upgrade could then not be replaced, and a newcomer has no retired key.

**The tester of the fix.** There was no time for one. The fixer (a model) reran the case on real processes, making the first rotation with the command of 0.3.0, and the second was refused.

# retired-key-returns-under-old-leader

**Found by** the tester of the fixes to keys (a model), on real processes. ac649db5, [the second fix for retired keys](retired-signing-key-comes-back.md), caused it.

**How it showed.** A zone's leader still ran 0.3.0. After a rotation, a replica lost its new key and kept the old file. This release's `keys rotate-signing` exited with 0, and the retired key was in force again.

**Cause.** Such a leader ignores the request for all rosters, and the command read the empty list as "nothing is retired".

**Fix.** Every zone has a roster, so an empty list means that the leader cannot say. The command then takes a key only where it knows enough by itself: from a newcomer, under the first roster, or from a replica that also has the key in force, and so has a newer one. Any other replica keeps its listed key, and `rotate-signing` names it and exits with 1.

**Tests.** `KilledChangesTest.norOneOfWhichAnOldLeaderCannotTell` failed before the fix.

**Cost.** Under an old leader, a replica that has lost its key after a rotation cannot sign until it is replaced or the zone is upgraded. If 0.3.0 itself once went back to an older key, and the newer file has since returned, that one is taken again.

**What failed.** The first fix refused to replace any key under such a leader. Its tester showed that this [stalls the upgrade](refused-roster-stalls-the-upgrade.md).

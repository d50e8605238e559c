# refused-roster-stalls-the-upgrade

**Found by** the tester (a model) of [retired-key-returns-under-old-leader](retired-key-returns-under-old-leader.md), on real processes. That fix caused it.

**How it showed.** A zone's leader ran 0.3.0. A lost machine was rebuilt with a new key, or a replica was replaced while another had a new key waiting. The command refused, and said to finish the upgrade. Only two replicas could then sign, so while either was being upgraded nothing moved, and 6 to 8 of 20 jobs paid nothing.

**Cause.** The command refused every new key under such a leader, also those that could not be retired. In `replica remove` it did so after the old replica had left, and before the newcomer was in the roster.

**Fix.** It refuses nothing. A replica whose keys may all be retired keeps its listed one, just as one whose keys are known to be. The rest of the roster changes.

**Tests.** `KilledChangesTest.butUnderAnOldLeaderKeysThatCannotBeRetiredAreTaken` and `aReplicaIsReplacedUnderAnOldLeader` failed before the fix.

**What failed.** The first fix had to change the outside check's workload in order to pass it. That should have stopped us.

**The tester of the fix** (a model) ran rotations, a revocation, a lost key and a replacement under 0.3.0's replicas, amid 923 moves, and no retired key came back. For a replica that keeps its lost key, `status` and `--revoke` still advise `add-signing`, which does not help under an old leader. Replacing it does.

# Sizes, and killers past the 1,000th, were forgotten at an election

**Found by:** the fixer of [room](room.md) (a model), as what that fix left.

**How it showed:** In the simulator, twenty jobs grew to 1 MiB, and their worker and leader then died together. A drain sent all twenty to a zone with room for ten. And of 1,006 jobs that had ended their workers, six ran again after an election.

**Cause:** Both were only in the leader's memory. The released format of the log has no place for a size, and ignores the 1,001st quarantine.

**Fix:** Format 4, which a zone switches on once all its replicas can apply it. It has a row for each quarantined job, and one for each job whose size its stored state does not show. The leader logs sizes as it hears them, one command at a time, and the next reads them back.

**Tests:** `RoomTest.soDoesANewLeaderWhoseWorkerDiedWithTheLast` and `StalledJobsTest.overAThousandKillersAreAllHeldThroughAnElection` fail without format 4. `RoomTest.aSizeLeavesTheLogWithItsJob` shows that rows go, and `WorkforceTest` that an older log replays as it did.

**Cost:** A zone cannot go back to 0.3.0 once all its replicas have run this release. Until then it forgets sizes at an election, and holds only 1,000 such jobs, as 0.3.0 did. A new leader reads one row for each job that has changed its size.

**What was set aside:** Holding a job's move until a new worker has replayed it needs no format. But a zone that has lost its only worker could then not be drained.

**What cannot be known:** Growth that no leader heard of before the worker died. Such a job is like one that grows just after its move: if it does not fit it waits, and `status` says so.

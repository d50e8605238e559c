# slow-copy-turns-one-crash-into-outage

**Found by** the tester of storage (a model).

**How it showed.** A zone's replica was copying rows over a slow link, and one other replica crashed. At 75 s the copying one dropped its outdated data, and from then on waited for the dead one's answer. The leader lost its majority, and the copy stopped at 30 of 40 MiB for good.

**Cause.** Dropping the data restarted the replica inside its process with a blank disk, and so with a closed [gate](../restart-gate.md). The gate is there because a new process cannot tell its disk from an old copy. This process had never stopped, and threw away what it knew.

**Fix.** The renewal keeps the term, the vote and the settled members on disk, and passes on a floor in memory: the old floor, or the end of the dropped log if that is higher. So the replica acknowledges entries and votes at once, but only for a candidate that it could have voted for before.
The floor is not stored, since a disk that holds one could be an old copy too. After a real restart the replica surveys as always.

**Tests.** `CopyTest.aReplicaThatDropsItsDataStillMakesAMajorityWithTheLeader` failed before the fix, by waiting for ever. `StandingTest` has the same on simulated disks, and the election that the raised floor prevents.
`RaftSimulationTest.keepsThemWhenCopiesDropOldData` drops the data before half of all copies, on top of the minority that it wipes and rolls back.

**Cost.** None. The format is unchanged.

**Turned down.** Keeping the old floor as it was. A replica with an empty log would then vote for one that lacks entries which it had helped to commit.

**The tester of the fix** killed the leader just after the drop, in a copy of 90 s. The other two elected a leader, and the copy ended with every job.

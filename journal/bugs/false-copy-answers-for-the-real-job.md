# false-copy-answers-for-the-real-job

**Found by** the tester of the fixes to restored zones (a model). The fix of [true-disks-count-as-restored](true-disks-count-as-restored.md) caused it, and no release had it.

**How it showed.** z01 was restored to before six jobs left for z02. With the sink out of reach, 7 of 12 calls of `job show` named z01, and exited with 0.

**Cause.** Without the sink, the client asks every zone, and believes the first that holds the job. A false copy used to become disputed, through a Reassign that the sink refused. A restored zone now signs none, so its copy stays "waiting".

**Fix.** `GetJob` says that the zone was restored. The client then waits for every zone, takes the highest epoch, and fails if one does not answer.

**Tests.** `MoverTest.aRestoredZonesCopyCountsOnlyOnceEveryZoneHasAnswered`, which failed while the client ignored the field, and `MistakenRestoreTest.aRestoredZoneSaysSoWithEachJobThatItDescribes`.

**Cost.** While the sink and any zone are both down, a restored zone's jobs cannot be located.

**Left.** `job list --zone` at the restored zone still calls such copies "waiting". No tester has tried this second fix.

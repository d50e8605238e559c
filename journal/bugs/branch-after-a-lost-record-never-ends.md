# A branch after a lost record never ended

**Found by** [seeds that restore zones amid a recovery of the sink](../restores-in-a-recovery.md). No release had it.

**How it showed.** The sink confirmed a record and was destroyed before it had shipped it. The record's writer was restored without it. Another zone held the job by later records.
The recovered sink answered "behind" to those for ever. The job could stop for good, and `zone recover` never ended.

**Cause.** Every repair assumed that the sink's chain is never behind a record that it has confirmed. The sink cannot refuse a record after a gap, since the gap may yet be filled.

**Fix.** A zone's recovery gives up its own branch if the sink has stayed behind a confirmed record for 15 s, and no zone may bring more (`restore.LostBranches`). It then goes on from the sink's head, as for any stale job.
Only the zone's own operator starts that, since a wrong guess would stop a sound job.

A Takeover after such a gap waited for ever too. The sink now refuses it once its absence has ended.

**Tests.** `RecoveredSinkTest.aZonesRecoveryGivesUpABranchThatFollowsARecordWhichNobodyHas` and `aTakeoverAfterAGapIsRefusedOnceItsAbsenceHasEnded`.

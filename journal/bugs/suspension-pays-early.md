# suspension-pays-early

**Found by** the model `clocks.cc`, which then excused it. It was not run on real processes.

**How it showed.** Two machines are suspended while the third is down, and a job is created. The two then reboot, and the shard goes by the third, which counted the suspension. The job is early by all of it.

**Cause.** One machine's count was believed, though the shard had gone on without it.

**Fix.** Without a majority of counts, even a machine that ran on is held to [the zones' count](../lost-count.md), which went on from the shard's.

**Turned down.** Dropping the origin of a machine that is silent. It could then not make a majority when it returned, so one wrong clock and one dead replica would stop payments.

**Tests.** `LostCountTest.aMachineThatWasDownAsTheOthersWereSuspendedMakesNoNewJobEarly`. The model fails without the rule `AsksForSurvivor`.

**Cost.** After most machines reboot, the shard waits for its zones' next probes. The first fix [left holes](unconfirmed-time-pays-early.md).

**The tester of the fix.** No tester has tried it yet.

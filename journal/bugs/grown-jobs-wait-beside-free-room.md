# grown-jobs-wait-beside-free-room

**Found by** the tester of the core (a model).

**How it showed.** Two workers were 85% full, and the jobs of one grew. Three of them stayed unpaid, while the other worker had 53 MiB free.

**Cause.** Jobs left a live worker only if it was 1.25 times as full as another. That margin spares signed records when nothing is wrong, but it also applied to a worker that was over its room.

**Fix.** A worker that is over its room gives jobs to any that has some. As before, no job goes if that would leave the other worker the fuller one, so none comes back.

**Test.** `StalledJobsTest.soDoesAnOpenOneToAWorkerThatIsNearlyAsFull`, which failed before the fix.

**Cost.** A Reassign for each job that changes hands.

**Not changed.** Evening out still waits longer after each worker's death, up to 640 s, so that a job which kills its workers is not handed round.

**The tester of the fix** (a model) ran its script, in which no job stopped.

# refused-retire-leaves-the-job-paused

**Found by** the tester of the fix for [steps in doubt](../states-wait-for-the-log.md) (a model). That fix caused it, and no release had it. Rank 1.

**How it showed.** `job retire --zone` met a move, and was refused. The job stayed paused in its next zone, and nothing said so.

**Cause.** A retirement begins with a pause. The client took the zone's later answer, that the job had left, to mean that nothing was done.

**Fix.** That answer has `may_be_paused`, and the client then calls a failure unanswered, and not refused.

**Test.** `UnshippedStepsTest.aRetireThatAMoveOvertakesSaysThatTheJobMayBePaused`.

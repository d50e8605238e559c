# An undo misses a job that was reassigned

**Found by** [the check of release 0.4.0](../promises/release-0.4.0.md), with seed 9102. Two undos missed four jobs, of the 380 that the check looked at.

**How it showed.** A drain brought a job to a zone, which reassigned it several times. The undo then finished, and had neither moved nor named the job.

**Cause.** `History.arrivalOf` looked for the Admit only among the hops in the job's own row. Reassigns push it onto a page.

**Fix.** It reads the page too. The command also asks the sink where the drain's jobs are, and names any that are still away.

**Test.** `MaintenanceTest.soDoesAJobThatHasChangedWorkersManyTimes` failed before the fix.

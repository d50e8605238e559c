# Four deaths, and 192 stuck threads

**Found by:** a reader of the project's records (a model).

**How it showed:** A job that halts its process is held only at the fourth death, and a kind's new jobs wait once 192 of its threads ignore interrupts. Both are real, and both are what the manual promises.

**Cause:** A worker keeps nothing on disk, so a death leaves no word of its cause. The first death makes all jobs suspect, and the second narrows that to 512. The third could be taken as proof, and once was: simulator seed 6477 then blamed a sound job for an unrelated death, which stops a payment until someone retries it. Java has no way to end a thread that ignores interrupts.

**Fix:** None. Fewer deaths would trade a delay for a wrong verdict. More threads only move the limit, and ending the process would start the same steps again, since a restart retries failed jobs. Only a process for each step would remove either limit.

**Test:** `WorkerPoolTest.oneDeathDuringItsLoneTrialDoesNotGetAJobBlamed` shows why the third death is not enough. `StepRunnerTest.whenEveryThreadIsLostTheRestWait` shows the limit on threads.

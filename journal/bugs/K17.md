# Four deaths, and 192 stuck threads

**Found by:** a reader of the project's records (a model).

## Stuck threads: open

**How it shows:** Once 192 of a kind's threads ignore interrupts, its newly started jobs wait, and `status` names the worker. Jobs that have paid there go on. After a restart every job is newly started, and the same steps take the threads again, so that can stop the kind's sound jobs too.

**Cause:** Java cannot end a thread, and a sound job cannot be told from the next that hangs without giving it one.

**Test:** `StepRunnerTest.aNewJobStepsHoweverManyOthersIgnoreInterrupts`, marked as a known bug.

**What failed:** The worker reported the jobs that held its threads as ending its process, so that the zone held them, and then exited to be restarted. With 300 such jobs and one worker, five sound ones then paid.
The tester of the fix (a model) gave two workers 1,500: after each round of exits, sound jobs that had been paying queued behind those not yet held, and paused for 21 s where 0.3.0 paused for one.
It also noted from reading that one job which hangs with a lock would get the sound jobs that wait for it held, and that nothing restarts a worker of `custody up`. That is worse than the bug, so it was undone.

**Left to try:** Have the zone start first the jobs that were paying, and keep those that hung from a new worker until they have had their turn. Only a process for each step would remove the limit.

## Four deaths

A job that halts its process is held only at the fourth death, as the manual says. A worker keeps nothing on disk, so a death leaves no word of its cause. The first makes all its jobs suspect, and the second narrows that to 512. At the third one job was on trial alone, but any death takes some job's trial with it:
simulator seed 6477 once blamed a sound job so, which stops its payments until someone retries it. Fewer deaths would trade a delay of seconds for that, or would start a dead worker's 50,000 jobs one at a time after every crash.
`WorkerPoolTest.oneDeathDuringItsLoneTrialDoesNotGetAJobBlamed` shows why the third is not enough.

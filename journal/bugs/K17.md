# Four deaths, and 192 stuck threads

**Found by:** a reader of the project's records (a model).

## Stuck threads

**How it showed:** Once 192 of a kind's threads ignored interrupts, its newly started jobs waited for ever. This was first judged to be as promised. But the advice was to restart the worker, after which every job is newly started and the same steps take the threads again. So the restart could stop the kind's sound jobs too.

**Cause:** Java cannot end a thread, and nothing kept those jobs from the next process.

**Fix:** When a step finds no thread for that reason, the worker reports the jobs that hold them as ending its process, hands the others back, and exits with 1. The zone holds those jobs until `job retry`, so each restart gets past 192 more. A worker that cannot reach its zone waits for it first, and goes on paying what it can.

**Test:** `WorkerTest.namesTheJobsThatHoldAKindsThreadsAndEnds`, which waited for ever before.

**Cost:** The worker's other jobs change hands once for each 192 such jobs, and wait for the restart if it is their zone's only worker. It needs a service manager, as any worker does.

## Four deaths

A job that halts its process is held only at the fourth death, as the manual says. A worker keeps nothing on disk, so a death leaves no word of its cause. The first makes all its jobs suspect, and the second narrows that to 512. At the third one job was on trial alone, but any death takes some job's trial with it:
simulator seed 6477 once blamed a sound job so, which stops its payments until someone retries it. Fewer deaths would trade a delay of seconds for that, or would start a dead worker's 50,000 jobs one at a time after every crash.
`WorkerPoolTest.oneDeathDuringItsLoneTrialDoesNotGetAJobBlamed` shows why the third is not enough.

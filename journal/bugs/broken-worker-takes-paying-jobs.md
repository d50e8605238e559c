# broken-worker-takes-paying-jobs

**How it showed.** A third worker joined two sound ones, but lacked a library. The zone evened out the load, and 100 paying jobs failed there. `job retry` chose the same worker, and `status` named none.

**Cause.** Placement went by what a worker declares, and never by how its jobs fare.

**The difficulty.** A failure may be the job's fault or the worker's, and the leader cannot see which.

| Option | Verdict |
| --- | --- |
| Try every failed job on a second worker, and blame the first if it pays there | The leader would have to remember the blame across elections. Two broken workers would clear each other. Every job that hangs would cost a second worker a thread |
| Take all of a kind's jobs from a suspect worker at once | One bad job would empty a sound new worker, which could then never clear itself |
| **The worker reports the kinds that have failed on it and never paid** | It is observed and not guessed, and each inventory repeats it, so the leader remembers nothing |

**Fix.** A failed job leaves a worker that reports its kind, for one that does not. Such a worker is the last choice for new jobs, and gets none by evening out. One confirmed step clears it.
The report lapses ten minutes after the last failure, as a circuit breaker does, since the first job of a sound worker may have been a bad one. `job retry` prefers another worker, which covers a library that only some steps need.

**Cost.** A job that is given to a broken worker pays once, about a second late, and gains two records. A broken worker that nobody mends is tried again every ten minutes. A bad job visits each worker that has never paid its kind, once.

**Test.** `WorkerPoolTest.aWorkerOnWhichEveryStepFailsKeepsNoJobAndIsNamed` and the two after it. All failed before the fix.

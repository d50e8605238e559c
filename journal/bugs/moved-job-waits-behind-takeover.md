# moved-job-waits-behind-takeover

**Found by** a takeover of [a million jobs](../a-million-jobs.md). It was never released.

**How it showed.** A job that moved into a standby during the takeover was stopped for 38 s. No move took over 15 s, and the job paid 0.1 s after it started. So the time went between its Admit and its Start.

**Cause.** A leader reads 4 MiB of states in a turn, and has at most 96 MiB on their way to workers. Other Starts waited in one queue for each worker.
A standby opens taken-over jobs faster than it can start them, so that queue held gigabytes. A job that had just moved joined its end.

**Fix.** Each worker has a second queue, for jobs whose last record is an Admit or a Return. `Scheduler` serves those queues first in each turn. Such a job now also passes a dead worker's jobs.

**Test.** `TakeoverTest.aJobThatMovesInStartsBeforeTheTakenOverJobsThatStillWait`. Without the fix, it started after all 104.

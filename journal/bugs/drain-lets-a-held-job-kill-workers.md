# drain-lets-a-held-job-kill-workers

**Found by** the tester of the zones' core (a model), on real processes.

**How it showed.** A job that was held for ending four workers was drained, and ended four more.

**Cause.** The hold is in one zone's log, and sealing lifted it.

**Fix.** A held job is not sealed. A move hears `GAVE_UP` with the reason, and a drain or an eviction names the job.

**Test.** `WorkerRanksTest.aJobThatIsHeldForEndingAWorkerIsNotMoved`.

**Cost.** Such a job must be retried or retired before its zone can be emptied.

**Turned down.** Carrying the hold in the parcel. A receiver of 0.4.0 would ignore it.

No tester has tried it yet.

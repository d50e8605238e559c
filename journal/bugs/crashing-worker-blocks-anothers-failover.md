# crashing-worker-blocks-anothers-failover

**Found by** the tester of the zones' core (a model), on real processes.

**How it showed.** A worker of another kind crashed every 4 s, and a worker that had lost the sink kept its 20 jobs.

**Cause.** Every join or drop of any worker restarted the wait before a handover.

**Fix.** A cut-off worker goes by its own timer. Relief for an overfull worker waited for the same calm, for up to 640 s. It now sheds what does not fit to any worker that has lasted 20 s.

**Test.** `WorkerRanksTest.norDoesAnotherWorkersCrashLoop` and `norDoesItKeepJobsOnAWorkerThatTheyHaveOutgrown`.

**Cost.** None. Evening out still waits for calm.

No tester has tried it yet.

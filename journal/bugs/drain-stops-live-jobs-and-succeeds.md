# drain-stops-live-jobs-and-succeeds

**Found by** a review of the design (a model), and shown on real processes. Rank 2.

**How it showed.** A drain sent 20 of 40 live jobs to a worker on which every step threw, though a sound zone had room. It exited with 0, and named none.

**Cause.** A worker never listed a live kind as one to prove, since a live job's step needs an input from the sink. So drains sent no canary.

**Fix.** Live kinds are proved like the others. While its kind is unproved, a live job computes the first input that the sink offers at once, and the sink calls that early. Such a step may throw on a sound worker, as when the job counts on an instruction. It then leaves the job running and the kind unproved. So every second canary goes with its stored state, and its replay proves a sound worker.

**Tests.** `DrainedKindsTest.aWorkerThatFailsALiveKindGetsOnlyCanaries`, `pausedLiveJobsProveANewWorker` and `liveJobsThatCannotStepEarlyAreDrainedAndDoNotFail`.

**Cost.** A live job's code can be called with its deadline before that has come, and nothing is paid. If eight canaries all throw on that, and have no step to replay, the drain waits for one of them to take a real step, as on a broken worker.

**Turned down.** The early step alone would stop the drain of any kind that cannot step with an empty inbox. The replay alone proves nothing of a job that has slept since its last move.

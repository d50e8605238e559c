# drain-fills-an-untried-broken-worker

**Found by** the fixer of placement (a model), in the simulator. By reading, 0.4.0 has it too.

**How it showed.** A zone's only worker failed every step, but had never had a job. A drain sent it all 21 paying jobs at once, and they stopped. They pay again once they are moved back, or the worker is mended.

**Cause.** A worker counts as sound until a job has failed on it, and by then an unpaced drain has sent its first batches. A job that is not due fails only up to ten minutes later.

**Fix.** A worker lists the kinds of which no step has succeeded since it started, or since one last failed. Before the receiver admits a drain's job to such a worker, the worker computes that job's step and writes nothing (`Rehearsals`).
The envelopes wait for the answer, for up to 3 s (`AwaitedRehearsals`). If the step fails, the jobs go to another worker or are returned. So no job stops there at all.

The same mistake had three more forms, all fixed. A worker that broke after it had paid stayed sound. A sender's new leader forgot which sealed jobs had been paying. And jobs were admitted to a zone whose last worker had died while they travelled.
By reading, a receiver that judged only some shards' jobs also read the wrong bits for which were paying. That is fixed, and has no test.

**Tests.** `WorkerRanksTest.aDrainStopsNoJobOnAWorkerThatIsNotYetKnownToBeBroken`, with five faults, and the two after `aWorkerThatIsOnlySlow…`.

**Cost.** A drain's first batch to a new worker waits for one step to be computed. If that takes over 3 s, the batch is returned and sent again. A step that ends its process can end a worker of a zone that never held the job.
A drain whose only destination is broken has one job returned each second until it gives up, at two records each. There are new optional fields, and no change of format.

**Turned down,** by reasoning. If the sender waited for a test, the zone that answered first would get the whole drain. Admitting one job as the test would stop that job, and a bad one would [condemn a sound worker](dead-workers-bad-job-blocks-every-drain.md).

**What is left.** A worker of 0.4.0 cannot rehearse. A worker that breaks between two steps looks sound until the second.

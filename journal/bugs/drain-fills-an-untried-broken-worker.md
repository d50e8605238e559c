# drain-fills-an-untried-broken-worker

[Canaries](../canaries.md) have since replaced the rehearsals that this describes.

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

## What the fix's tester found

The tester (a model) showed five new bugs on real processes. All are fixed. The tests are in `WorkerRanksTest`.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| rehearsal-kills-workers-for-ever: an eviction ended seven workers, and moved nothing | Each new worker rehearsed the same job, whose next step halts | A job whose rehearsal got no answer is passed over for two minutes, and then four times as long each time (`UnansweredRehearsals`) | `aStepThatEndsItsProcess…` |
| one-bad-job-stops-a-drain-to-node | A worker that lists no failing kinds looked sound again after a second, and got the same first job | The zone itself remembers a failed rehearsal | `aBadFirstJobCloses…` |
| drain-leaves-a-slow-job | Two late rehearsals used up the job's two tries | Such a return holds for 5 s, and the drain goes on until its patience ends | `aSlowStepOutlasts…` |
| paced-drain-outlives-its-patience | Each returned trial took a slot, and waiting for a slot counts as progress | Trials and repeats take none | `returnedTrialsDoNotRenew…` |
| drain-stops-offering-a-rare-kind | The next trial's place was drawn among all jobs, and counted among the suspect ones | It wraps round at the end of each pass | Only the tester's script, since the simulator has one kind |

A job that would halt a worker, and is the only one of its kind to be evicted, still ends one at each of its ever rarer tries. The pauses start again at an election in the receiver's zone.

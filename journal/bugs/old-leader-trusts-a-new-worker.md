# A leader of 0.4.1 trusts a new worker

**How it showed.** A tester (a model) ran a zone's replicas on 0.4.1, and its only worker on this release with a job that throws. A drain moved all 60 paying jobs there in 0.4 s, named no canary, and exited with 0. With a worker of 0.4.1 it moved none, and exited with 1.

**Cause.** A worker now lists what it has yet to prove in `kinds_to_prove`, which 0.4.1 does not know. So that leader takes the worker for proved, and offers all its room.

**When.** The manual upgrades replicas before workers. But a worker on a replica's machine is upgraded with that replica, and an operator may go back in any order. An eviction can then do this unasked.

**The other way round** costs less. A sender of 0.4.1 offers a test job each second, and expects a rehearsal to return it. A zone of this release admits each, until it closes the worker. With a worker that hangs, 19 of 60 jobs stopped, and the drain exited with 1. By reading, a worker that has paid before would get them all.

**It is open.** No step is lost or paid twice, and the jobs pay once the worker is mended. The worker could also list `unproven_kinds`, but 0.4.1 would then wait for rehearsals, and return jobs that were sent to a sound worker. A fix needs the rehearsals that [canaries replaced](../canaries.md).

# A leader of 0.4.1 trusted a new worker

**How it showed.** A tester (a model) ran a zone's replicas on 0.4.1, and its only worker on this release with a job that throws. A drain moved all 60 paying jobs there in 0.4 s, named no canary, and exited with 0. With a worker of 0.4.1 it moved none, and exited with 1.

**Cause.** A worker now lists what it has yet to prove in `kinds_to_prove`, which 0.4.1 does not know. So that leader takes the worker for proved, and offers all its room.

**When.** The manual upgrades replicas before workers. But a worker on a replica's machine is upgraded with that replica, and an operator may go back in any order. An eviction can then do this unasked.

**The other way round** costs less. A sender of 0.4.1 offers a test job each second, and expects a rehearsal to return it. A zone of this release admits each, until it closes the worker. With a worker that hangs, 19 of 60 jobs stopped, and the drain exited with 1. By reading, a worker that has paid before would get them all.

**Fix.** The Java worker lists `unproven_kinds` too, and rehearses a step when a leader of 0.4.1 asks. So that leader works as it does with its own workers. `Rehearsals` can go with the next release.
A zone also asks a sender of 0.4.1 for test jobs only until its worker has had eight without a success, which is what a drain of this release would send.
A worker in another language gets this check from an old leader only if it follows 0.4.1's manual. The Node example does not.

| Other option | Why not |
| --- | --- |
| The new sender sends its canary whatever the receiver says | An old leader never says how the canary fared, and the sender may be old too |
| The worker tells an old leader that an unproved kind is failing, which makes it test one job | A worker that has paid would say so after each bad job. That leader then passes the job from worker to worker for ever |

**Tests.** `ZoneReportsTest.aLeaderOf041HearsHowEachRehearsalEnds…` and `CanariesTest.aSenderOf041IsAsked…`. No test in CI has a real leader of 0.4.1 and a broken worker.
In one run on real processes, with every replica on 0.4.1, a drain moved none of 60 jobs to a broken worker of this release in 20 s. It moved them all once that worker was replaced by a sound one.

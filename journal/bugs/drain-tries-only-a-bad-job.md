# drain-tries-only-a-bad-job

**Found by** the tester of the fixes to answers and workers (a model). The first fix of [drain-sends-jobs-to-a-broken-worker](drain-sends-jobs-to-a-broken-worker.md) caused it.

**How it showed.** A zone with two failed jobs and 20 sound ones was drained into an empty, sound zone. The drain exited with 1, and left all 20.

**Cause.** The first bad job made the receiver suspect, and the second was then the one trial.

**Fix.** A job that has failed at home goes freely, and is no trial.

**Test.** `WorkerRanksTest.norDoTheDrainsOwnBadJobs`.

**Cost.** None that we know of. No tester has tried this second fix.

**Open, with no test.** A worker of 0.4.0 computes the step of the trial only when it is due, so the drain may give up first. So would a worker that someone else wrote. The zone could start a trial with no wait.

# dead-workers-bad-job-blocks-every-drain

**Found by** the tester of workers and drains (a model), on real processes.

**How it showed.** A zone had one failed job and 20 sound ones, and its only worker died. It was drained to a sound zone whose only job of that kind was bad too. The drain moved only the bad job and exited with 1, so the 20 paid nothing. A third zone's drain then moved none either. A job that was moved by name paid at once.

**Cause.** A leader knows that a job has failed only while its worker lives. So the bad job went as the [test of the suspected worker](drain-tries-only-a-bad-job.md#the-receiver-keeps-the-test), which then counted as broken. By reading, a bad job that is not yet due does the same.

The first drain also fails at 26b3214b. Having the receiver keep the test made it worse, since the verdict now holds for every sender.

**Turned down,** by reasoning. Counting every job with no worker as failed would let a drain send them all to a broken worker, though another zone is sound. Trusting only a job whose last step has paid would miss one whose next step is the bad one.

**Fix.** The test is now a [rehearsal](drain-fills-an-untried-broken-worker.md), which stops no job. So a failure condemns nobody: the job is returned, and a second later the worker may rehearse another. The drain takes that one from anywhere in its line, since bad jobs are often neighbours. The fields `broken_kinds` and `tests_kind` are deleted.

**Test.** `WorkerRanksTest.norDoThoseWhoseWorkerHasDiedOrThatAreNotYetDue`, with 1 and 200 bad jobs at the head of the line.

**Cost.** See the rehearsal's. If all of a drain's jobs of a kind would fail their next step, it leaves them, and blames the workers.

**What is left.** A worker of 0.4.0 is still tested by one real job, whose failure holds until the next election in its zone.

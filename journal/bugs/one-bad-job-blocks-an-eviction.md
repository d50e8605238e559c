# one-bad-job-blocks-an-eviction

**Found by** the tester of the fixes to answers and workers (a model). The first fix of [drain-sends-jobs-to-a-broken-worker](drain-sends-jobs-to-a-broken-worker.md) caused it, and no release had it.

**How it showed.** The only job of a kind in z02 had a malformed state. An eviction to z02 then never resumed, and 20 forbidden jobs paid on in z01. A dry run called those 20 blocked, though all could move. The tester named that dry-run-blocks-all-for-one-bad-job.

**Cause.** A zone whose worker fails a kind gets one job as a trial. Only a running drain knew of trials, so evictions and dry runs took the suspicion for a lasting obstacle.

**Fix.** The sender remembers trials. A suspicion is an obstacle only after one has failed.

**Test.** `WorkerRanksTest.norDoesItKeepAnEvictionFromStartingAgain`. The dry run has no test of its own. Both scripts pass, but their controls were not run again.

**Cost.** None that we know of. No tester has tried this second fix.

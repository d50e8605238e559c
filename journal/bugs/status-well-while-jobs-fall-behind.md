# Jobs fell ever further behind, and status was well

**Found by:** the tester of payments (a model).

**How it showed:** A step had been due for 45 s, and its worker reported 1.1 s.

**Cause:** Each step counted as due from when the worker turned to it, and steps that waited for a thread were not counted.

**Fix:** `Lateness` holds every due step, whatever it waits for. When the sink says that the next is due already, its time is the last one's plus the delay, as in the sink's own schedule. This needs no agreement of clocks. After a delay of under 100 ms nothing carries over, or a job that runs as fast as it can [would always be late](fast-job-pages-on-a-far-sink.md).

**Test:** `WorkerLimitsTest.aJobThatFallsEverFurtherBehindIsAsLateAsItsScheduleSays`, which failed before.

**What it left:** A worker counts from when it got the job, and may not count at all. So the zone [also asks the sink](stopped-job-unseen.md).

# fast-job-pages-on-a-far-sink

**Found by** the tester of the later fixes to workers (a model). Rank 3. It was never released.

**How it showed.** One job had no delay, and its sink was 250 ms away. It paid four steps a second, and after 30 s `status` said that its worker had a step unpaid for 19 s.

**Cause.** [The count of lateness](status-well-while-jobs-fall-behind.md) took a shorter delay for 100 ms, so each step added the rest of the round trip.

**Fix.** After such a delay, a step is late only by its own wait.

**Test.** `WorkerLimitsTest.aJobWithNoDelayIsNotLateHoweverFarItsSinkIs`, which failed before the fix. No tester has tried to break the fix yet.

**Cost.** None.

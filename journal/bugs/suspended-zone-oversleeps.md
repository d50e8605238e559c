# suspended-zone-oversleeps

**Found by** the tester of the core (a model), on real processes.

**How it showed.** A worker's machine was suspended for 25 s. Each sleeping job then paid its next step 23 to 24 s late, on top of the outage.

**Cause.** Workers slept by the monotonic clock, which stands still in a suspension.

**Fix.** When the wall clock leaps ahead of that clock, the Java worker ends every sleep sooner by as much. The Node worker sleeps until either clock has reached the end. A step that is written too soon is refused by the sink, so a wrong wall clock pays nothing early.

**Tests.** `WorkerCoreTest.afterItsWallClockLeapsAJobPaysWhenDue` and `doze.test.js`.

**Cost.** Setting a worker's clock ahead can cost one refused write for each job. The Node worker has one timer a second for each sleeping job.

**The tester of the fix.** No tester has tried it yet.

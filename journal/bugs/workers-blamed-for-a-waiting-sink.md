# workers-blamed-for-a-waiting-sink

**Found by** the tester of the console (a model).

**How it showed.** While the sink was halted or waiting, each zone said "Check its log, its load, and its link to the sink" of each worker. Those lines came before the sink's own.

**Cause.** `Health` excused a worker only if its zone could not reach the sink. A halted or waiting shard still answers.

**Fix.** If a shard among the reports says that it is halted or waiting, a zone with overdue steps has one problem, which names that shard. The zone still fails, since its jobs do not pay.

**Test.** `ConsolePagesIT.aHaltedSinkIsBlamedForOverdueStepsAndNoJobIsCalledRunning`, which failed before the fix.

**The rest of its kind.** `status ZONE` and a zone's metrics judge the zone without the sink's report, so they still blamed the worker. A zone now says itself which shards answer its probes without a mark, as only a shard that takes none of its payments does.

A resumed job also failed its zone while it paid its overdue steps, five a second. A job whose last steps left it less late is now a warning, `jobs_catching_up`. A job that has stopped or is falling behind is reported in its place.

`StalledJobsTest` and `HealthTest` have two tests each, and all four failed before.

**What is left.** A worker that has itself held a due step for 10 s still says so, for the seconds that it needs to catch up after the sink resumes.

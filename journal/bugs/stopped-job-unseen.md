# A stopped job was seen only if its worker said so

**Found by:** the reviewer of root causes (a model). [The first fix](status-well-while-jobs-fall-behind.md) only made the worker's own count right.

**How it showed:** In the simulator, a worker that paid nothing and reported no lateness left its zone well. So did one that was working off a backlog from before its start.

**Cause:** Only the sink knows due times, and nobody asked it.

**Fix:** Each second a zone's leader names 256 of its jobs to the sink, which answers with those that are 2 s late by its own calendar (`Arrears`, `Overdue`). Those are asked about again each second.
One counts as late once it has not stepped for 8 s, or has stepped with delays of 100 ms or more. That leaves out a job that runs as fast as it can, whose due time falls ever further behind. A worker's `overdue_ms` is the greater of this and its own word, so `status`, the alerts and the console all have it, and `status` names the job.

**Tests:** `StalledJobsTest.aJobThatHasStoppedShowsWhateverItsWorkerSays`, `soDoesOneThatNeverPaidBehindAPageOfJobsThatRunAsFastAsTheyCan` and `aBacklogThatAWorkerInheritsShowsUntilItIsPaid`. Each failed with the question taken out.

**What the fix caused:** For three seconds after a new worker had paid its jobs' backlog, it was still named for it. A job now counts against a worker only if the sink still calls it late 2 s after that worker got it: `oneThatItPaysAtOnceIsNeverHeldAgainstIt` failed before.

**Cost:** One read a second at each shard for each zone. A zone of 50,000 jobs takes 200 s to go round, so a lone stopped job of a worker that admits nothing can take that long to show. A job that catches up after an outage is reported until it has.

**The tester of the fix** (a model) saw no false alarm, and noted two things from reading. While 256 jobs stay late the round stops, so no other is named, though the zone is failing already. And the questions have no flow control: with the longest ids they take about 260 kbit/s of the link to the sink.

**Still open:** `StalledJobsTest.soDoesOneAmongThousandsThatAreNotDue` shows that delay, and is marked to fail. Ending it needs an index of due times at the sink, which every payment would have to update.

**What was set aside:** A scan of the sink's table of jobs would be quicker, but that is a cache, and a job that has stopped is just what it forgets. Asking through the zone's channel for advances would let a slow read pass for a slow link, and hold up Seals.

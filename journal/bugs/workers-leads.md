# Leads about workers

Testers (models) noted these from reading. "Shown" means that the test failed before the fix.

| Lead | Result | Test |
| --- | --- | --- |
| A drain sends jobs to a zone that cannot reach the sink | Shown. A pong now names the shards that none of the zone's workers reaches, and a drain waits while the job could pay where it is. A move by name still goes. | `StalledJobsTest.aDrainWaitsForAZoneWhoseWorkersCannotReachTheSink` |
| One dead shard stops all evening out | Shown and fixed: workers that lack the same shards count as equals. | `WorkersAndShardsTest.loadsAreEvenedOutWhileAShardIsDown` |
| Two workers that each lack another shard keep their jobs | Shown. Workers now say which shards they lack, and each job goes to one that reaches its own. | `WorkersAndShardsTest.workersThatEachLackAnotherShardSwapTheirJobs` |
| The 1,001st job that kills workers is not held | Shown, and [fixed by a new format](sizes-die-with-leader-and-worker.md). | `StalledJobsTest.overAThousandKillersAreAllHeldThroughAnElection` |
| A sound job with a slow replay is blamed in a killer's place | It followed from [the killer's being cleared](late-killer-never-found.md). A killer now stays a suspect, and does not run during another's lone trial. In the simulator only the killer was held, at the fourth death, for 40 mixes of deaths after 0 to 10 s and replays of 1 to 30 s. | `StalledJobsTest.aSoundJobWhoseReplayIsSlowIsNotHeldInItsPlace`, which holds both once that trial is shared |
| A request with the first writes of 1,000 jobs that started again from old states stops the sink's leader | It has the cause and fix of [a listing that did so](listing-a-job-stalls-sink.md). | `LongReadsTest.andOneRequestThatReplaysAThousandSmallJobs`, which fails without the slices |
| A failed job past the end of a cut inventory is shown as running | Failed jobs are now listed first. | `ZoneReportsTest.anInventoryOfTheLongestNamesStillFitsInAMessage` |
| A worker with one bad name among its kinds is ignored | [Shown and fixed](worker-with-bad-kind-is-ignored.md). | |
| A page of late jobs hides the rest | [Shown and fixed](late-jobs-hide-others.md). | |
| A slow clock makes a monthly payment late | Shown. A sleep of over ten minutes ends a hundredth early and asks the sink, which costs two more computations of a monthly step. | `WorkerLimitsTest.aLongSleepIsCheckedWithTheSinkBeforeItEnds` |
| A step that formats by the machine's locale replays differently elsewhere | Shown on real processes, and not changed. Such a replay fails the job, says why, and pays nothing. Fixing the workers' locale would fail every such job that has paid so far. The manual now says that a locale is not a step's argument. | |
| Each complete inventory scans all jobs twice, so an election with many workers stalls the leader | Measured in the simulator with 300 workers and 20,000 jobs: the two seconds after an election took 780 to 1,440 ms, against 100 to 170 ms for two idle ones. A worker that has just what the log gave it now takes no scan, and they take 100 to 160 ms. | `StalledJobsTest.aNewLeaderStartsWhatALateWorkerNeverGot` covers the case that still scans |
| The Node worker waits twice as long for each leader that freezes, up to 64 s | Shown. It doubles so that a big message can arrive, which another leader's taking over rules out, so it now starts again then. | `leader-stream.test.js`, which `NodeWorkerIT` runs |
| Two short contacts of workers with a follower are enough for a handover | So it is by reading, if they are within 20 s and the leader hears none of those workers in between. That is just how a worker that tries replicas in turn looks when it is cut off, so it is [a cost](leader-cut-from-node-workers-keeps-leading.md), of one election. Not changed. | |

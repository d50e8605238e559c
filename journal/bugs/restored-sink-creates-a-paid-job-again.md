# restored-sink-creates-a-paid-job-again

**Found by** the tester of the core (a model), on real processes. 0.3.0 has it too.

**How it showed.** A job was imported into z01 after the sink's backup, and paid. z01 and the sink went down, and the sink was restored. The import was run again, into z02, which had been down since before the backup and so had no newer mark. It exited with 0, and z02 paid five steps a second time while the sink said that it awaited z01.

**Cause.** [The wait after a cold start](K10.md) protected the jobs that the backup knew. An id that it lacked could be any awaited zone's, but only that zone's own creates waited. A shard with no job awaited no zone at all.

**Fix.** A shard reserves no id until every zone has answered, if only through a relay, or is written off. One with no job awaits its zones like any other, unless this is its first start.

**Tests.** `RestoredSinkTest.noZoneCreatesAJobThatAnAwaitedOneMayHaveCreatedSinceTheBackup`, in the simulator, broke `ONE_CHAIN` before the fix. `butJobsStillMoveMeanwhileAndARelayedAnswerEndsThatWait` has the limits of the wait, and `WitnessesTest.andOneOfAShardThatHadNoJobAtTheBackup` now also requires the zone. `witnesses.cc` has no creates, and was not changed.

**Cost.** If the sink starts cold while a zone is dead, or has never been started, no job can be created until that zone runs or is written off. `status` says so. Other zones' jobs still pay and move after 10 s.

**Turned down.** Creating after the 10 s of grace, as other zones pay. Their payments can only be doubled by evidence that no zone in reach has, but here the very zone that paid holds it, and an import that is run again is the natural answer to a restore.

**What remains.** A backup from before the shard's first start, or an empty disk, looks like a new federation, and awaits nobody.

**The tester of the fix** (a model) found only that cost. With 4,000 creates waiting, moves, payments and a drain went on, and a relayed answer or a write-off released them. A held create says only that it got no answer, and takes effect when the wait ends. By reading, a zone of 0.3.0 that reaches the sink only through a relay cannot answer, and so holds creates too.

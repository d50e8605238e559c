# A drain sends jobs to a zone that the sink awaits

**Found by** the tester of the core (a model). [K10](K10.md)'s fix caused it. A zone's replicas were cut off from the sink through a cold start, so no job paid there. Its workers still reached the sink, so drains went on filling it.

**Fix.** The zone hears through [its relay](restored-sink-repays-a-drained-job.md) that it is awaited, and tells its peers as it would if its workers could not reach that shard.

**Test.** `RestoredSinkTest.aDrainSendsNoJobToAZoneThatIsAwaitedInPerson`. Its first draft passed without the fix, since the simulator's cut takes a zone's workers too.

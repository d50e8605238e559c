# dead-shard-keeps-a-standby-absent

**Found by** the tester of the core (a model), in 0.5.0.

**How it showed.** A standby was taken over, one shard of three went down, and the standby came back. The jobs of the other two shards stayed unprotected, with "z02 is absent".

**Cause.** `Choices.isAbsent` believed the last view of any shard, and a shard that is down never ends an absence.

**Fix.** Only the shards that answer count, unless none does.

**Not chosen.** Judging each job by its own shard. The counts of protected jobs are kept by standby, and would have to be kept by shard too.

**Test.** `TakeoverTest.aShardThatIsDownDoesNotKeepItAbsent`, which failed before the fix.

**Cost.** None.

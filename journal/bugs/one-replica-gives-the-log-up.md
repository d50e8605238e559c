# One replica with `offsite=none` lets a restored sink pay again

**Found by** the tester of the sink (a model). One replica still had `offsite=none`, and the other two named the log. Every site was restored, and that replica won the election.
It asked only the zones, which knew nothing, and paid old steps again. It made 389 payments before another replica took over and the log halted it. With the fix it made none.
After a plain election, such a leader also gave the log up for good.

**Cause.** The leader's own `none` overrode what the other replicas said. `ledger=none` did the same for the wait for the database.

**Fix.** A log or a database is expected while any replica that the leader has heard names it. The leader reads that from each replica's newest answer, so restarting them one at a time with `none` still gives it up.
A leader hears a majority before it serves, so a minority can give nothing up.

**Tests.** `ShipperTest.aLeaderGivesTheLogUpOnlyOnceNoOtherReplicaHasTheSetting` and `GateTest.theDatabaseIsAwaitedUntilNoOtherReplicaHasTheSetting`. Both failed before.

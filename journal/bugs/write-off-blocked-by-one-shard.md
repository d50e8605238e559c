# write-off-blocked-by-one-shard

**Found by** reading, and shown by the tester of lost and restored zones (a model), on real processes.

**How it showed.** One of two shards was down. `write-off --force` changed nothing, and the lost zone's worker paid on at the other.

**Cause.** The client took a shard that did not answer its dry run for one that refused.

**Fix.** The client sets aside a shard that is down, waiting or halted, has the others declare the loss, and then fails with no list. A real refusal, as for a wrong certificate, still stops it before any change.

**Test.** `WriteOffClientTest.theShardsThatAreUp…` and `aHaltedShard…` failed before the fix.

**Cost.** A shard that was set aside has no say in whether the zone is silent.

No tester has tried the fix yet.

# write-off-waits-for-every-shard

**Found by** reading.

**How it shows.** One shard of the sink is down. `custody federation write-off` then changes nothing at any shard, so the lost zone's workers go on paying at the others.

**Cause.** The client made a dry run at every shard, so that none would begin what another refuses. It took a shard that did not answer for one that refuses.

**Fix.** The client sets aside a shard that does not answer or serves nothing, has the others declare the zone lost, and then fails. A real refusal, as for a wrong certificate, still stops it before any change.

**Tests.** `custody.client.WriteOffTest.theShardsThatAreUpTakeItAndARepeatFinishesIt`, which failed before the fix, and `ShardsIT`.

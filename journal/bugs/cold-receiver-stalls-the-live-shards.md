# cold-receiver-stalls-the-live-shards

**Found by** the tester of the zones' core (a model), on real processes.

**How it showed.** One job of a dead shard, of 1.5 MiB, was sealed to a zone that then started cold. None of the live shard's 100 jobs moved.

**Cause.** The cold zone gives that job no verdict, and it filled the window that all shards share.

**Fix.** A zone tells its peers which shards it has not compared with. They seal no more of those shards' jobs to it, and leave those already sealed out of the window. A drain also passes over the jobs of a shard that its own zone cannot reach while it reaches another. That ends dead-shard-stalls-a-drain, in which a few thousand such jobs stopped the rest.

**Test.** Two tests of drains in `ColdZoneShardsTest`.

**Cost.** A dead shard's jobs stay until it is back, or the drain gives up and names them. The state that was refused is still sent again and again.

**Turned down.** A fixed share of the window for each shard. A run mixes shards, so each run of the live one would have carried more jobs of the dead one.

No tester has tried it yet.

# returning-zone-misses-the-sinks-description

**Found by** the tester of the operator's tools (a model), on real processes. Rank 2.

**How it showed.** The sink revoked an authority while a zone was stopped. The zone came back, and served a revoked certificate for good.

**Cause.** A zone asked for newer descriptions only of sites that it could not reach. It still trusted the sink's other authority, and so reached it.

**Fix.** A zone's leader asks each shard for every newer description as soon as it hears that shard, and then every 10 s. It uses the call that clients use, so a sink of 0.5.0 answers too. It takes none of its own.

**Test.** `SpreadingSitesTest.itLearnsFromTheSinkOfARevocationByASiteThatItStillReaches`.

**Cost.** One small read of each shard, by each zone, every 10 s.

**Turned down.** Versions in each probe's answer would be sooner, but need a new field, and 20 times the traffic.

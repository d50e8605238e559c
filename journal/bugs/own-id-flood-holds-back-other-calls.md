# own-id-flood-holds-back-other-calls

**Found by** the tester of load (a model), on real processes.

**How it showed.** Beside 60,000 moves with the caller's own ids, moves to another zone took 39 s.

**Cause.** Each such move read its job's records with a call of its own, and all of those shared one line at the zone.

**Fix.** `RecordBatches` keeps one read open for each zone and destination, with up to 1,000 jobs.

**Test.** `MoverTest.aFloodWithOwnIds…` failed before the fix.

**Cost.** A move may wait for one earlier read of its destination.

**Turned down.** A bound on open reads alone would be fair, but would leave the flood as slow, so that its end still timed out.

**What remains.** With the whole cluster and the client on three cores, the other moves now took 3.7 s at the median. With drawn ids for the flood they took 14 and 18 s there, and 13 s with 0.4.0. By reading, every move's `GetHeads` still shares one line at the sink. Batching those by destination is untried.

No tester has tried the fix yet.

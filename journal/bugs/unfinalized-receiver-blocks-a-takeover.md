# unfinalized-receiver-blocks-a-takeover

**Found by** the tester of zones (a model), on real processes. It is open.

**How it shows.** z1 seals a protected job to z2, which is not finalized at format 7, and is lost before the envelope arrives. `custody takeover` lists the job as left, since its move has no verdict. A write-off then strands it.

**Cause.** By T7 the receiver must give its verdict on the sink's copy of the Seal. It does that only from format 7.

**What to do.** Upgrade and finalize the receiver before the write-off.

**Why it is open.** The standby could [hold the write-off up](write-off-outruns-a-late-receiver.md) for such a zone too. But `status` would name the standby, and nothing would name `custody finalize`. The shard must first learn whom a standby waits for.

**Test.** `TakeoverTest.aJobOnItsWayToAnUnfinalizedZoneIsTakenOver` is expected to fail.

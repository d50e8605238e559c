# unfinalized-receiver-blocks-a-takeover

**Found by** the tester of zones (a model), on real processes.

**How it shows.** z1 seals a protected job to z2, which is not finalized at format 7, and is lost before the envelope arrives. `custody takeover` lists the job as left, since its move has no verdict. A write-off then strands it.

**Cause.** By T7 the receiver must give its verdict on the sink's copy of the Seal. It does that only from format 7.

**Fix.** No zone [names standbys until every zone is finalized](../every-zone-finalized.md). `TakeoverTest.noZoneNamesStandbysUntilEveryZoneIsFinalized` failed before.

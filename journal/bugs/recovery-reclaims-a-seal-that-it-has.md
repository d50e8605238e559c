# A recovery made a second transfer for a Seal that the zone still had

**Found** by seed 709090 at e6120eca, through an invariant. Fixed. We first blamed [Seals that log only a hash](../unstored-seals.md), because of the invariant's words. They had no part in it.

A restored zone sealed a job again, and the sink took that Seal. The job then came back on the forgotten branch, and was disputed. The recovery went by the sink's head, took that Seal for forgotten, and reclaimed it beside the transfer that it already had.

**Fix.** If the sink's head is one of the job's unsettled Seals, the job is simply sealed again. The test is `RecoveredZoneTest.aSealThatItStillHasIsNotSealedTwice`.

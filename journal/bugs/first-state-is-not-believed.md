# A job's first state was not believed

**Found by** seed 407331, at 39fb7f83. No release had it. Seed 708167, at e6120eca, had the last case.

**How it showed.** A job was created before the sink had format 7. Its zone was restored, and had no state of it. Another zone had the job's first state, but `zone recover` listed the job as lost.

**Cause.** A zone believes a fetched state only if it finds its hash. The ledger has one for each step's result, but none for the first state. The zone looked for that in the sink's copies of the Create and the last two records, and the sink keeps no record from before format 7.

The first guess was that the seed's Seal had the hash, three records from the end. That Seal had a later state. A script showed that the guess was a bug too.

**Fix.** If the sink has no hash for the state's step, `standby.Fetcher` reads the rest of the chain, and then the zone's own Create. An older Seal never overrules the ledger or the Create, since a zone that once held the job may have sealed anything.
It also asks again for the records that a page had no room for. It used to take those for missing.

**Tests.** `RecoveredZoneTest.aFirstStateFromBeforeFormat7IsCheckedAgainstASealHoweverFarBack` and `orAgainstTheZonesOwnCreate` failed before the fix.

## If no such record has the hash

The zone may have been restored from before the Create, or another zone may have written that.

**Fix.** If the job has paid, the zone starts from the state unchecked, and the replay checks it. The ledger's hashes cover the salt too, so a false state or salt pays nothing (R13).
It would still stop the job, and instructions would be encrypted under the liar's salt. So the state must come from a zone that has been trusted with both: one that has held the job, or a standby of its holder. That standby shows the holder's signed note, which a restored holder may have forgotten.
A job that has never paid stays lost, since nothing would stop a false state from paying.

| Other option | Why not |
| --- | --- |
| Ask the job's first zone for its Create | It needs a new call between zones, and that zone may be the restored one |
| Send the Create with each copy of a first state | The holder would read its archive for every new job, and only the first zone has the Create |

**Tests.** `RecoveredZoneTest.orStartsItsJobAgainThoughNoRecordSinceHasItsHash` failed before the fix. `aFalseFirstStatePaysNothing…` has the liars.

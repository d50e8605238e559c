# A job's first state was not believed

**Found by** seed 407331, at 39fb7f83. No release had it. Two cases are fixed, and one is open.

**How it showed.** A job was created before the sink had format 7. Its zone was restored, and had no state of it. Another zone had the job's first state, but `zone recover` listed the job as lost.

**Cause.** A zone believes a fetched state only if it finds its hash. The ledger has one for each step's result, but none for the first state. The zone looked for that in the sink's copies of the Create and the last two records, and the sink keeps no record from before format 7.

The first guess was that the seed's Seal had the hash, three records from the end. That Seal had a later state. A script showed that the guess was a bug too.

**Fix.** If the sink has no hash for the state's step, `standby.Fetcher` reads the rest of the chain, and then the zone's own Create. An older Seal never overrules the ledger or the Create, since a zone that once held the job may have sealed anything.
It also asks again for the records that a page had no room for. It used to take those for missing.

**Tests.** `RecoveredZoneTest.aFirstStateFromBeforeFormat7IsCheckedAgainstASealHoweverFarBack` and `orAgainstTheZonesOwnCreate` failed before the fix.

## Open: no such record has the hash

The zone may have been restored from before the Create, or another zone may have written that. The job is then still listed as lost. `RecoveredZoneTest.orStartsItsJobAgainThoughNoRecordSinceHasItsHash` is expected to fail.

| Option | Verdict |
| --- | --- |
| Ask the job's first zone for its Create | It needs a new call between zones, and misses the first case |
| Start from the state unchecked, since its replay must match the ledger | It fixes every job that has paid. But a lying zone would choose the salt, which is the key to the job's instructions. It needs a model first |

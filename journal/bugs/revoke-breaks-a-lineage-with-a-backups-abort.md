# revoke-breaks-a-lineage-with-a-backups-abort

**Found by** the tester of the fixes to restored zones (a model), on real processes. It is a gap in [rule Z6](true-disks-count-as-restored.md).

**How it showed.** A zone aborted a move on a backup, got its true disks back, and later revoked those keys. `audit` then waited 31 s, and blamed the sound zone for a lost record.

**Cause.** Only the sender had the Abort, under keys that were now void. So the job could not be exported either.

**Fix.** A shard keeps each marked Abort that has got its Return, and gives them to their zone in its answers to probes. A zone that is not restored checks that one of its own rosters signed each, and appends it to its tree (rule Z7, `AbortsAtShard`). Its present keys then certify it like any other record, even if the old ones were revoked first.
The auditor reads the mark from the sender's copy, so the true disks' other verdict is still no fault. Until the zone has the Abort, the lineage is incomplete, and says why.

**Tests.** `MistakenRestoreTest.theTrueDisksSignSuchAnAbortAgainOnce`, and `NoWithoutProofTest.thatJobCanStillBeExported…` and `theTrueDisksAreNotBlamedForItEither`. Each fails without its part of the fix.

**Cost.** The shard keeps about a kilobyte for each such Abort, for ever. It must have had format 6 at the Return, and the zone needs that too.

**Turned down.** Having the sender hand the Abort over, since a lying sender with the revoked keys could make one up. Letting a Return vouch for its Abort, which would change what an export proves.

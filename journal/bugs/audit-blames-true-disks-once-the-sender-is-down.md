# audit-blames-true-disks-once-the-sender-is-down

**Found by** the tester of the fixes to restored zones (a model), on real processes. [Rule Z7](revoke-breaks-a-lineage-with-a-backups-abort.md) caused it, and no release had it.

**How it showed.** A zone's true disks had an Admit, and signed the backup's Abort again. While the move's sender was down, `audit` exited with 1 and blamed the zone for a fork.

**Cause.** Only the sender's copy said that the Abort came from a backup.

**Fix.** The zone serves such a record with `signed_again` on its certificate, which the auditor takes as it takes the sender's mark.

**Tests.** `NoWithoutProofTest.thatJobCanStillBeExported…` and `MistakenRestoreTest.theTrueDisksSignSuchAnAbortAgainOnce`.

**Cost.** Like that mark, it is not signed. A lying zone's second verdict is then named apart, and not as a fault.

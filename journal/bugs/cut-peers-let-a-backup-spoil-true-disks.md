# cut-peers-let-a-backup-spoil-true-disks

**Open.** Found by the tester of the fixes to restored zones (a model). It is what remains of [true-disks-count-as-restored](true-disks-count-as-restored.md).

**How it shows.** z01's backup lacks only a change of policy, so only its peers have proof. It starts on that backup with a new worker, and is cut off from them for 20 s. Its true disks are then put back. They count as restored, and no job of z01 pays. No step is paid twice.

**Cause.** `RestoreCheck.conclude` waits only 3 s for peers. The zone then signs Reassigns, and the sink keeps their checkpoint, which the true disks lack.

**Likely fix, not tried.** Have the sink keep the version of each zone's policy too, so that peers are never the only witnesses. Waiting for every peer would let one dead zone stop another's jobs.

**Test.** `MistakenRestoreTest.aBackupThatIsCutOffFromThePeersWithProofSpoilsNothing`, as an expected failure.

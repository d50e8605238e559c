# audit-blames-a-backups-abort-behind-a-gap

**Found by** the tester of operators' tools (a model), on real processes.

**How it showed.** A zone aborted a move on a backup, and got its true disks back. Later another zone, which alone had one of that job's records, went down. `audit` exited with 1, and blamed the first zone for a lost record.

**Cause.** Such an Abort was excused only if the chain from it to the head had no gap.

**Fix.** The mark on the sender's copy is enough. The lineage is then incomplete, and not broken.

By reading, a fixer (a model) also found that `departures` took the true disks' Admit once the sender's copy of the Abort was void. It now prefers that Abort, which the zone has [signed again](revoke-breaks-a-lineage-with-a-backups-abort.md).

**Tests.** `NoWithoutProofTest.norWhileASilentZoneLeavesAGapAboveThatAbort` and `thatJobCanStillBeExported…`.

**Cost.** None.

# run-on-a-backup-erases-standby-copies

**Found by** a reader of both lines (a model), on real processes, before standbys were released.

**How it showed.** A zone ran for a minute on a backup from before it named a standby. Its original disks came back, and `status` said that 5 of 5 jobs were protected. A takeover then left all five.

**Cause.** The restored zone went by its old note, and told the standby that its copies were not needed. It could also send states that its true rules forbid, and count copies that had been erased.

**Fix.** A zone that is cold or restored places no copy and releases none. A restored zone counts none. A cold zone answers no call about copies from a peer that it has not compared with.

**Tests.** `StandbyCopiesTest.aRunOnABackupErasesNoCopy` and the two after it failed before the fix.

**Cost.** A restored zone's copies grow old until it is recovered, or its original disks are back.

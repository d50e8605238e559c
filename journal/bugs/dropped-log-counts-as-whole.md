# dropped-log-counts-as-whole

**Found** by reading, as a lead that might lose data. It was never released, and was not shown on processes.

**How it showed.** A replica drops its log for a copy, and then gets only a part of it back, from a source that is slow to apply or a leader that has compacted nothing. It then said that it was *whole*, and on that word a replica with a bad sector [sets its data aside](bad-sector-and-a-restart-stop-the-site.md).

**Cause.** Only an empty log and a new disk counted against being whole.

**What it could lose.** Nothing while the other disks are true. A drop needs a majority without that replica to have all of its entries, so the bad sector is then the one lost disk, and `suspension.cc` holds with a drop, partial copies and a lost disk together.
But if the third replica is on an old disk, the site gave up the only copy of entries that all three once had, where it could have waited.

**Fix.** A replica is not whole until its log has passed the one that it dropped.

**Test.** `StandingTest.aReplicaThatDroppedItsLogIsWholeOnlyOnceItHasPassedThatLogsEnd` failed before.

**Cost.** A bad sector beside a drop and a restart waits for an operator for the rest of the catch-up too, as it did while the log was empty.

**Turned down.** Counting every replica below its floor as not whole, which would expose some old disks. After a power cut the floor may be an entry that only the bad disk has, so one fault would stop the site. An old disk beside a bad one is two lost of three.

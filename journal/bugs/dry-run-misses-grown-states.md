# A dry run misses grown states

**Found by** the tester of the fixes to disks (a model), on real processes.

**How it showed.** A drain's dry run said 45 MB for 1.3 GB of states.

**Cause.** It counted the stored states, and a move carries the worker's. So did the check of the receiver's disk, in the dry run and in the drain.

**Fix.** Both go by the size that the worker last reported (`Footprints.stateBytesOf`).

**Test.** `SmallDisksTest.aDryRunCountsStatesThatHaveGrownSinceTheyWereStored`.

**Cost.** Workers round a state of over 256 KiB up, so a grown one may count for up to twice its size. The progress bar of a whole drain still begins with the stored sizes, and grows.

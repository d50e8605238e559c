# checkpoints-fill-the-zones-disks

**Found by** the tester of the fix for [steps in doubt](../states-wait-for-the-log.md) (a model). That fix caused it, and no release had it. Rank 2.

**How it showed.** A zone that was short of disk stored growing checkpoints until its replicas exited.

**Cause.** The code that stores checkpoints moved to a new class, and a check of the disk that had just been added was left behind. No test asked whether anything called that check.

**Fix.** `Checkpoints` makes that check.

**Test.** `SmallDisksTest.aZoneThatIsShortOfDiskStoresNoCheckpoint`.

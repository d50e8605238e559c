# every-site-restored-pays-twice

**Found by** reading the rules of 0.3.1, whose manual said that its check of a restored sink assumes that no zone was restored too.

**How it showed.** Every site is put back to older disks, and there is no database. Nobody is left who has a newer mark, so the sink pays the lost steps again, and a reader of `ListPayments` gets them twice.

**Cause.** Every witness of a payment could be restored together with the sink.

**Fix.** The [off-site log](../off-site-log.md). A reader gets a payment only once the log has it, and a shard that starts cold compares itself with the log.

**Test.** `OffsiteLogIT.restoringEverySiteFromOlderDisksPaysNoStepTwiceAndSaysWhy`, and `OffsiteLogTest` in the simulator. The planted bugs `offsite-log-not-compared` and `payment-listed-before-shipped` each take one half of the fix out, and are caught.

**Left.** A sink with `offsite=none` and no database still has this fault, but that is [no longer the default](default-sink-pays-twice-after-restore.md). So has one whose log is restored with it.

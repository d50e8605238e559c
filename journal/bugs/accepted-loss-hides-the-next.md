# An accepted loss hides the next, and is accepted for every shard

**Found by** the tester of the sink's fixes (a model), by reading. [`--accept-lost-files`](lost-archive-blocks-archiving-for-good.md) caused it.

**How it showed.** After the option, `status` failed for ever with the lost file, and so named no later loss. A unit test showed that. The command also sent the option to every shard, so one whose storage was only unmounted would free payments into its mount point.

**Cause.** The option only skipped a check. The shard did not record what had been given up, and the operator could not say where.

**Fix.** The option names one shard. That shard writes a new label, which every replica must read. It then tries each file, reads the label again, and logs the payments of the files that failed (`LostFiles`). Only those are no longer reported. A job that waits for one is still reported, and a file that comes back is watched again.

**Tests.** `ArchiveTest.aLossThatIsAccepted…` and the three after it fail without the fix. `ArchiveIT.aShardThatHasLostAFile…` covers the shard's name.

**Cost.** The option needs format 6, and reads a block of every file. Damage further into a file that this leader has not met is reported later, and must be accepted again.

**Turned down.** Giving up every file so far would have hidden the loss of those that were still whole. Giving up only the file that `status` names would take a run for each file of a lost volume.

**The tester of the fix** (a model) saw it clear `status`, report the next loss and notice a file that came back. It found [accepted-loss-stops-the-feed](accepted-loss-stops-the-feed.md) and [lost-file-blocks-a-cold-start](lost-file-blocks-a-cold-start.md).

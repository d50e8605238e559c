# Original disks brought a recovered sink no records

**Found by** [seeds that restore zones amid a recovery of the sink](../restores-in-a-recovery.md). No release had it.

**How it showed.** A zone ran on a backup by mistake while the sink was recovered. Its original disks were then put back. Their last records were missing at the sink, so those jobs never paid again.

**Cause.** Only the shard noted that the zone had answered. That answer came from the backup.

**Fix.** The zone logs the end of its answer too. Disks that lack that note offer their records, whatever the shard says, as ordinary advances.
They send no steps. A worker's next write shows any that its stored state needs, and the rest are paid as new. No reader had got them.

Having the shard begin the zone's answer again was turned down. A late copy of that request could hold the zone's payments back for ever.

**Test.** `RecoveredSinkTest.originalDisksBringTheirRecordsThoughTheZoneHasAnsweredOnABackup`.

# A zone on its true disks still counts as restored

**Found by** a tester who followed the runbook (a model), on real processes, before 0.4.0 was released.

**How it showed.** A zone was started on a backup, and said that it was restored. It signed no record. The operator put the true disks back, as `status` and the runbook advise.
The zone then said that it "lacks a change of its own policy, keys or closure", and refused every create and move for good. This happened whenever the zone had a peer.

**Cause.** A restored zone told its peers to send it nothing by making a new advert that said "closed". Peers log adverts, and show the newest one back as proof (Z2). The true disks lacked that advert.
So finding a restore was itself a change that the true zone had to have. No test put the true disks back after the zone had noticed.

**Fix.** A restored zone makes no new advert. It says "restored" in each answer to a ping, which peers keep only in memory. A zone that is not finalized now tells its peers too.
Leaving the tag off that advert would not have been enough. Peers would have kept its higher version, and so taken the true zone for closed.

**What remains.** A restored zone still signs records, so that the jobs which it rightly holds go on paying. The true disks lack those. The runbook says so.

**Test.** `RestoredZoneTest.aZoneIsSoundAgainOnItsTrueDisks`.

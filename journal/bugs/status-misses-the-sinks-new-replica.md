# status-misses-the-sinks-new-replica

**Found by** the second tester of the operator's tools (a model). Rank 2.

**How it showed.** With a federation file from before the sink gained a replica, `status sink` said "3 of 3" while the fourth was down. The next restart stopped every payment.

**Cause.** `status` counts the replicas that the file lists, and compared the file with the site's own description only for zones.

**Fix.** It compares them for every site, and exits 1 if the file is older.

**Test.** `HealthTest.anOldDescriptionOfTheSinkMayHideAReplica`.

**Cost.** None.

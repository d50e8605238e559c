# A sink's recovery skipped the records of a restored zone

**Found by** a tester (a model) on real processes, at 12a47ae7. No release had it.

**How it showed.** The off-site log's storage was away. A zone was restored and recovered. The sink was then lost and recovered. One job never paid again, and its lineage lacked the Reassign of the zone's recovery. In the simulator, a move that had heard "done" was lost in the same way. No step was paid twice.

**Cause.** A recovered shard tells each zone from which leaf of its tree to send records. The log ended before the restore, so that number belonged to the longer tree that the zone had forgotten. The zone had since given lower numbers to new records, and did not send those.

**Fix.** The shard stores the version of the zone's roster with that number. A zone's recovery needs a new roster, so the zone can tell that the number is from before its recovery. It then starts no later than the leaf at which its recovery began.

A zone's recovery now also [waits for the off-site log](forgotten-record-is-lost-with-the-sink.md). So this fix matters mainly when the sink is recovered from an older copy of the log.

**Recovered twice.** At first a zone remembered only its latest recovery, and so could skip the records between two. It now keeps one leaf for each recovery: the size of its tree when it found that it was restored. `ImportedPaymentsTest.aZoneThatWasRecoveredTwiceBringsTheRecordsOfBothRecoveries` failed before that.

**Test.** `RecoveredSinkTest.aRecoveredZoneBringsTheRecordsThatReuseItsForgottenLeaves`, which failed before the fix.

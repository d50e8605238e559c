# slow-replace-of-sink-loses-the-sink

**Found by** the second tester of the core (a model). Rank 2.

**How it showed.** `replica remove sink 1 2 3` timed out, and the sink finished the change alone. Zones knew only three dead addresses and the leader's hint, so after that leader's crash none found the sink.

Its cause, fix, test and cost are those of [replacing-all-replicas-cuts-zone-off](replacing-all-replicas-cuts-zone-off.md).

**Test.** `KilledChangesTest.replacingEveryReplicaNeverLeavesTheZoneWithoutSignersOrUnknownToOthers`.

# slow-replace-of-two-stops-signing

**Found by** the second tester of the core (a model). Rank 2.

**How it showed.** The newcomers took longer to catch up than `replica remove` waits. The zone finished the change alone, two old replicas exited, and the roster had one signer left of the two that it needed.

Its cause, fix, test and cost are those of [replacing-all-replicas-cuts-zone-off](replacing-all-replicas-cuts-zone-off.md).

**Test.** `KilledChangesTest.replacingEveryReplicaNeverLeavesTheZoneWithoutSignersOrUnknownToOthers`.

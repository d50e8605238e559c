# slow-replace-of-a-live-and-a-dead-replica

**Found by** the tester of the fixes to write-offs and keys (a model). Rank 2.

**How it showed.** One live and one dead replica were replaced in one command, and the newcomers were slow. The zone finished alone, and had one signer left.

**Cause.** [The fix for replacing several](replacing-all-replicas-cuts-zone-off.md) went in steps only if two serving replicas were to go.

**Fix.** A serving replica goes at once only if those that serve and stay are a majority of the present ones.

**Test.** `KilledChangesTest.norDoesReplacingALiveReplicaBesideADeadOne`, which failed before the fix.

**Cost.** While another replica is down, removing a live one needs every site to answer first.

# leader-cut-from-database-stops-payments

**Found by** the tester of clients and connectors (a model).

**How it showed.** A firewall kept one replica of the sink from PostgreSQL. All three restarted, that one won the election, and nothing was paid in the 90 s that the tester waited. 0.3.0 paid on, since it did not wait for the database after a cold start, but its feed stalled in the same way.

**Cause.** A leader handed over if it lacked the setting `ledger`, but not if it had the setting and could not use it.

**Fix.** A leader whose feed has failed for 20 s counts as less well equipped, so the [handover for a setting](handover-for-a-setting-never-ends.md) applies, with its limit of one try for each replica in five minutes. It still counts for more than a replica with no database, which might give the database up. The heir compares the database before it pays, as any leader does. A halted shard keeps its leader.

**Tests.** `PostgresFaultTest.aLeaderThatKeepsFailingToFeed…` and `aReplicaThatCouldNotReachTheDatabase…` failed before the fix.

**Cost.** A database that failed for every replica [used up their turns](shared-outage-uses-up-turns.md), until followers began to try it first.

**Turned down.** A follower that remembers its failure would never be tried again after an outage that all had shared.

**The rest of its kind.** The one-time copy of a database of 0.2.0 now hands over by the same rule. `OldDatabaseTest.aLeaderThatKeepsFailingToCopyGivesWay` fails without that.

**The tester of the fix** (a model) took the database from every replica for 95 s. The lead moved twice and then stayed, no payment waited over 0.8 s, and the feed caught up with no duplicate.

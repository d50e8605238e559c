# java-sink-info-hides-offsite-failure

**Found by** the tester of the clients (a model), on real processes.

**How it showed.** The second shard's off-site storage was gone, and `sink().info()` showed a sound log.

**Cause.** The total kept the first shard's `offsite` and `format`.

**Fix.** It merges them as it does the other problems: the worst counts.

**Test.** `ShardedSinkTest.soIsItsOffsiteLogs…` failed before the fix.

**Cost.** None.

No tester has tried the fix yet.

# The new command takes a halted sink of 0.3.1 for whole

**Found by** a tester (a model), on real processes. A sink of 0.3.1 was restored from a backup, and halted. This release's `payments` listed the short ledger and exited with 0. So did `lineage show` and `verify --ask-sink`. The command of 0.3.1 exited with 3 for each.

**Cause.** The safeguard moved from the command into the sink. But the upgrade guide has operators use the new command from the first step, and a zone's operator cannot make the sink upgrade first.

**Fix.** `OldShardReads` turns such a shard's replies into the refusals of a present one, at the one place where the client sends a call. `GetHeads` of 0.3.1 says that it has halted. A page of payments has no `last_sequence`, so the client follows it with `GetSink`. That also gives the list its end. A present shard gets no extra call.

**Tests.** `ShardedSinkTest.aHaltedShardOf031IsNotReadAsWhole` and `norIsTheLedgerOfOneThatIsWaiting`. Both failed without the fix.

**A second fix.** The replies of 0.3.1 to `ListHeads` do not say that it has halted, and those to `GetHeads` do not say that it is waiting. The tester of the sink (a model) showed both on real processes. A present shard now marks its replies `guarded`, and the client follows any other with `GetSink`. So all three reads have one rule. Both tests failed again until then. It costs one more call for each read of an older shard. No tester has tried it yet.

**Open again in 0.5.0.** That release does not run beside 0.3.1, so `OldShardReads` and its tests were deleted. [The tester's script](../scripts-of-old-bugs.md) shows the short answers again.

# java-lists-restored-ledger-as-whole

**Found by** a reviewer of the design (a model), and reproduced by a tester (a model).

**How it showed.** The Java client listed 2 of 41 payments and 2 of 5 jobs, with no error, while the sink waited and once it had halted. `sink().info()` also showed only the first shard's wait.

**Cause.** The guard was in the command, as `WholeLedger`. `SinkClient.total` named each field that it merged, and `awaiting` was not among them.

**Fix.** The shard refuses such reads, and the guards in the command, the audit and the locator are deleted. A list's end now comes with its first page, and no longer from a separate call that a backup could have answered. `total` merges every text and flag of `SinkInfo` by its descriptor.

**Tests.** `RestoredSinkIT.itPaysOnOnceAMajorityOfItsTrueDataIsBack`, `GateTest.aWaitingShardIsReadOnlyByThoseWhoAllowForThat` and `SinkClientTest`.

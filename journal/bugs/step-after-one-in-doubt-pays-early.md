# The step after one in doubt was paid early

**Found by** a reader (a model) of the two lines before they were joined, and shown in the simulator. No release had it.

**How it showed.** The sink's clocks had been set ten minutes back. The sink was lost and recovered, and its clocks were then set right. A step whose delay was 100 s came 18 s after the step in doubt before it.

**Cause.** A step in doubt has no due time in the ledger, so the shard counted from a date. It stored that date as it does for payments of 0.2.0, which are older than any setting of the clocks. So it added the shard's whole offset to a date that had it already.

**Fix.** A recovery logs the lowest offset that the shard has had since the log's end. Each date that comes with a step in doubt, or an imported one, is stored by that offset, and so errs late.

**Limit.** A setting back that was lost with the log's end leaves no trace if the new machines' clocks are right. The manual says so under "Wrong clocks".

**Test.** `RecoveredSinkTest.settingTheDateMakesNoStepEarlyAfterOneInDoubt`.

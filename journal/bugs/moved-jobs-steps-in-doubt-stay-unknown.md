# moved-jobs-steps-in-doubt-stay-unknown

**Found by** the tester who checked records against the promises (a model), in 0.5.0. Rank 1.

**How it showed.** In six records, 3,091 of 4,154 steps in doubt stayed `unknown`. Their jobs had moved while the log's storage was away.

**Cause.** A Seal named the worker's newest state, whether or not its step was shipped.

**Fix.** Such a job leaves with its stored state. See [states and the off-site log](../states-wait-for-the-log.md), which has the options and the cost.

**Test.** `UnshippedStepsTest.aJobMovesWhileTheLogIsAwayAndKeepsItsAmounts`, also for a worker that knows nothing of the rule.

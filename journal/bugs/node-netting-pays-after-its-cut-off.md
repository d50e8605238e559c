# node-netting-pays-after-its-cut-off

**Found by** the tester of the tools (a model), in 0.5.0. Rank 1.

**How it showed.** The Node example was paused over its cut-off, and was sent 7 after it. It paid 107 for 100.

**Cause.** It paid and ended in one step, and a last step is computed again with every instruction that waits.

**Fix.** It pays in one step and ends in the next. That alone would still count an amount that follows an early `close` in the same step, so it also ignores each instruction from its cut-off on.

**Test.** `examples/node-worker/netting.test.js`.

**Cost.** One more step for each job, with no payment.

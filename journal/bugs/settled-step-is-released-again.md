# A settled step is released again

**Found by** the tester of the clients (a model).

**How it showed.** `ledger in-doubt --all` called a step settled while the log took no writes, so the operator paid it by hand. A second recovery opened the step again, and the bank paid it too.

**Cause.** That list waited for the log only when it listed released steps.

**Fix.** It waits like every reply. See [the design](../replies-wait-for-the-log.md).

**Test.** `UnshippedFactsTest.aStepIsListedAsSettledOnlyOnceThatIsShipped`, and the planted `unshipped-decision-is-listed`.

**Cost.** The list fails while the log takes no writes and jobs pay.

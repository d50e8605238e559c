# A limit on payments starves delivery

**Open.** Found by the tester of the fixes to delivery and queries (a model). Rank 2. [The new rule for failed requests](../failed-requests.md) caused it.

**How it shows.** A bank takes 400 payments a second, and at most 400 at once. Jobs make 200. After an outage of 15 s the bank gets under 40 a second, and the backlog only grows. Release 0.5.0 caught up in 10 s.

**Cause.** A 429 puts a batch back whole, and only a 413 makes batches smaller. A batch of 500 never fits.

**Left to try.** Halve `Pace.mostPayments` when one batch is refused as busy twice. A limit that counts requests must still get large batches.

The rule stays meanwhile, since the five bugs that it ended were of the same rank, and a limit on requests starved 0.5.0 in the same way.

**Test.** `DelivererTest.itCatchesUpWithABankWhoseLimitCountsPayments` is marked as a known bug.

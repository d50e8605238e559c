# A copy that the bank refuses keeps its turn

**Found by** a reader of the project's own records (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** The bank's gateway answers 403 to the copy of `custody deliver` that has the turn, and would serve the spare. Nothing reached the bank for 100 s, until the first copy was killed. `status` blames the bank.

**Cause.** `Turn.advance` gives way only when the copy cannot connect. Any status but 200 counts as a failed request, which a payment may have caused.

**Fix.** Statuses 401, 403 and 407 count as a failure to connect. See [whom a failed request costs](../failed-requests.md), which has the cost.

**Test.** `HttpBankTest.aBankThatRefusesTheCallerIsUnreachable` failed before the fix. `DeliveryTest.aCopyThatCannotReachTheBankGivesWay` has the second copy.

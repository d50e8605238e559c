# One payee's Retry-After stops all delivery

**Open.** Found by the tester of the fixes to delivery and queries (a model). Rank 2. [The new rule for failed requests](../failed-requests.md) caused it.

**How it shows.** The endpoint answers 503 with `Retry-After: 30` to any request that has one payment. In 101 s the bank got none of 2,030 other payments. Release 0.5.0 held up none.

**Cause.** It takes about twelve refusals to single that batch out, and each costs the whole wait.

**Left to try.** After a long wait, send a probe of another step first. If that is answered, split the refused batch at once.

**Test.** `DelivererTest.onePaymentThatDrawsRetryAfter…` is marked as a known bug.

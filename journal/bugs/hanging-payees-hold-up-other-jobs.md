# Payments that hang hold up other jobs

**Found by** the tester of the public documents (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** 2,000 jobs pay every 10 s. The endpoint never answers a request that has a payment of one of 200 of them, and answers all others at once. After 120 s, about 1,100 of the 1,800 other jobs had an unpaid payment that was over 60 s old. `status` fails with the lag. If the endpoint answers `retry` instead, none is late.

**Cause.** `Poster.onResult` learns one bit from each whole timeout. A failed batch goes down the sizes 64, 8 and 1, and each hanging request holds one of 16 places for 10 s. Sound steps wait behind those in the same lanes.

**Fix.** A batch that hangs is closed early and split. Payments that hang alone have eight places of their own. See [whom a failed request costs](../failed-requests.md), which has the cost.

**Test.** `DelivererTest.paymentsThatHangDelayNoOtherJob` failed before the fix.

# costly-rules-stall-the-leader

**Found by** a reader of 0.4.0's records (a model), as what [K2](K2.md) left. It was not shown on real processes.

**Cause.** Each destination, and each drain, had its own 5 ms of a turn, and judged at least one job, which can take 13 ms. Forty could hold the leader's loop for half a second.

**Fix.** They are served in rotation (`Rota`). After 50 ms the rest wait for the next turn, which begins with them.

**Test.** `RotaTest` tests the rotation alone, so it has no run without the fix. No test has 40 busy destinations.

**Cost.** A busy turn may be split in two.

**What is left.** A drain judges one job by each destination's rule in one go. If 39 zones all refuse it by the costliest rule, that is still half a second. That is by arithmetic, and has not been shown.

A tester (a model) only read the fix, and found nothing.

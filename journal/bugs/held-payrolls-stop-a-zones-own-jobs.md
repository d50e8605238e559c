# held-payrolls-stop-a-zones-own-jobs

**How it showed.** 1,000 payrolls arrived at a worker while the sink held their payments back. A job beside them paid 1 step in 45 s, where it should have paid 45.

**Cause.** The worker had one count of unanswered bytes. Arrivals could fill it to 4 MiB, and periodic steps left only while it was under 1 MiB. The sink keeps each held request for 250 ms, so the count never fell.

**Fix.** Each line of steps has its own count and limit. A third line takes the steps that have heard `NOT_YET`, so that they do not hold up new arrivals either. These are the three lines that the worker already had for computing steps.

**Cost.** A worker may have 6 MiB unanswered at each shard, where it had 4.

**Test.** `SinkWritesTest.arrivalsThatTheSinkHoldsBackStopNoOtherJob`, which failed before the fix.

# A few payrolls hold up the delivery of other jobs

**Found by** the tester of the clients (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** No fault is needed. Four jobs each pay 150 steps of 1,000 payments, faster than the bank takes them. None of them is delayed, and another job's payments waited 70 s, which was as long as the run watched. Meanwhile 28 of the 32 requests were idle. With one such job of 600 steps, that job is delayed and the other is never late.

**Cause.** `Queues.delayLongest` delays only a job with over 64 steps in memory. A step of 1,000 payments counts about 345 KB, so the 48 MiB hold some 145 of them. With three such jobs or more, none need reach 64, and `Reader.read` stops because the queues are full.

**Fix.** When the queues are full, the job with the most bytes behind its first step is delayed. See [whom a failed request costs](../failed-requests.md), which has the cost.

**Test.** `DelivererTest.norDoAFewJobsWithBigSteps` failed before the fix.

# `status` said that a dead zone held no jobs

**Found by** the tester of the operator's tools (a model).

**How it showed.** Beside a sink of 0.4.1, `status` said of a dead zone with ten unpaid jobs: "It holds 0 jobs, and no payment is late yet".

**Cause.** That release ignores a request for a count, and lists the jobs instead. The missing count read as 0.

**Fix.** The client's one check of old sinks' replies refuses a list in place of a count. It costs nothing.

**Test.** `ShardedSinkTest.aShardThatCannotCountIsNotTakenToHaveNoJobs`.

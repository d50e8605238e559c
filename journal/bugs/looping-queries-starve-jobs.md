# Queries that loop starve a worker's jobs

**What happened.** A dashboard repeated a question on which a job's `query` looped. The worker grew to 205 threads, and paid 22 steps a second of 55.

**Cause.** Queries ran on the threads for steps. A step that hangs fails its job once, but a query fails nothing, so each repeat left one more thread spinning.

**Fix.** Queries have four threads of their own (`QueryRunner`). One question gets at most two, and one job's repeats of it one. A query that hung ones leave no thread is refused, and `status` names the kind.

**Test.** `HungQueriesTest`.

# A runaway query ends workers

**Open.** Found by the tester of the clients (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** A query loops and builds a list, since its two dates are the wrong way round. It fills the default heap before `step_timeout_ms`, and the worker exits. The client repeats it at the job's next worker, which can exit too. A worker ended in three runs of three. In one of them both did, and all 200 jobs stopped.

**Cause.** `QueryRunner` bounds only time. `JobClient.query` repeats after a worker's death, and nothing suspects a query as `Trials` suspects a step.

**Left to try.** No fix has been tried. Have the zone refuse, and not repeat, a query that was open at a worker that died. Stop a query by the bytes that its thread has allocated.

**Test.** None. It needs a worker's process to run out of memory.

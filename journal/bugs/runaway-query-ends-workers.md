# A runaway query ends workers

**Fixed for code in a job's jars.** Found by the tester of the clients (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** A query loops and builds a list, since its two dates are the wrong way round. It fills the default heap before `step_timeout_ms`, and the worker exits. The client repeats it at the job's next worker, which can exit too. A worker ended in three runs of three. In one of them both did, and all 200 jobs stopped.

**Cause.** `QueryRunner` bounds only time. `JobClient.query` repeats after a worker's death, and nothing suspects a query as `Trials` suspects a step.

**Options.** Java cannot end a thread, or limit its memory.

| Option | Why, or why not |
| --- | --- |
| Interrupt it | A loop that builds a list never looks |
| Run queries in a second process | It alone covers all code. But each worker would need room for a second heap, or the container's limit would end it just the same |
| Stop a query after so many allocated bytes | An honest query can make much garbage |
| **Add a check to the job's loops and methods, and stop it once the heap fills** | Chosen |

**Fix.** Queries run in a second copy of the build, to whose code `StopChecks` adds those checks. Steps run the bytes as they are. A query is stopped once it has allocated a 32nd of the heap and the heap is filling, or when it times out. The zone refuses a query whose worker has ended, so the client does not repeat it.

**Tests.** `JobLoaderTest.aQueryThatFillsTheHeapIsStopped`, `soIsOneThatComputesForEver` and `LiveJobTest.aQueryThatMayHaveEndedItsWorkerIsRefused`. Only the last was run without the fix, and failed.

**Cost.** A worker loads a build again at its first query, so static tables take twice the room, and a query cannot use a native library that the steps have loaded. A harmless query is refused if its worker dies.

**Still open.** A loop that runs only the JDK's or the worker's own classes has no check. Nor has a job from the class path, or a query's own threads. Only the second process would cover those. `andOneThatLoopsInTheJdkAlone` is marked as a known bug.

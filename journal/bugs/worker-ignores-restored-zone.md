# A worker that outlives its zone's restore takes no orders (not changed)

**Found by** the tester of operators' procedures (a model), as a lead.

**How it showed.** On real processes, a zone was restored from term 4 to a backup that elected term 2. A new job paid nothing in 20 s, and `status` failed. It paid once the worker was restarted.

**Cause.** A worker ignores orders of a lower term than it has seen. That is what fences a deposed leader, and it cannot tell a restored zone from one.

**Why it stays.** Nothing is paid wrongly, `status` says that the zone is failing, and a restored zone must be written off anyway. The runbook now says to restart its workers.

**Why no promise covers it.** The trigger is that a majority of a zone's replicas lose data at once. [Every promise](../../docs/promises.md) assumes that this does not happen, and the runbook forbids restoring `data/`.
For such a zone the manual [promises](../../docs/security.md#what-is-not-defended) only that no step is paid twice and no other zone's job is run, and says that it "can stall jobs". Both hold here, and the harm is such a stall.
A rolled-back minority cannot cause it, since the majority keeps the higher term.

**Why it has no `@KnownBug` test.** Ignoring a lower term is what the [worker protocol](../../docs/worker-protocol.md) demands of every worker, "on any stream", and `WorkerCoreTest.aStartThatArrivesAfterTheJobLeftRunsNothing` holds the Java worker to it.
A restored zone's order is the same message as that test's late one, so a test that asked the worker to obey it would contradict both.

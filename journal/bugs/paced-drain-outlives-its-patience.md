# paced-drain-outlives-its-patience

**Found by** the tester of [the rehearsals that caused it](drain-fills-an-untried-broken-worker.md) (a model), on real processes. No release had it.

**How it showed.** A drain of 30 jobs a minute into a broken worker had a patience of 15 s. After 50 s it had moved nothing, and was still running.

**Cause.** Each returned trial took a slot of the pace, and waiting for a slot counts as progress.

**Fix.** Trials and repeats take no slot.

**Test.** `WorkerRanksTest.returnedTrialsDoNotRenew…`. The tester's script also passes.

**Cost.** The pace does not limit trials and repeats.

# one-bad-job-stops-a-drain-to-node

**Found by** the tester of [the rehearsals that caused it](drain-fills-an-untried-broken-worker.md) (a model), on real processes. No release had it.

**How it showed.** The next step of the oldest of 21 jobs threw. Each drain into a sound Node worker moved none of them, and blamed that worker.

**Cause.** A batch's first job is rehearsed, and its failure returns the whole batch. The Node worker listed no failing kinds, so it soon looked sound again, and got the same first job.

**Fix.** The zone itself remembers a failed rehearsal. The Node worker now [lists failing kinds](node-worker-reports-no-failing-kind.md) too.

**Test.** `WorkerRanksTest.aBadFirstJobCloses…`. The tester's script also passes.

**Cost.** None is recorded.

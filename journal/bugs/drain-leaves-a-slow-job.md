# drain-leaves-a-slow-job

**Found by** the tester of [the rehearsals that caused it](drain-fills-an-untried-broken-worker.md) (a model), on real processes. No release had it.

**How it showed.** One job whose step takes 4 s was drained to a zone with two sound new workers. The drain gave up after 7 s, and blamed them.

**Cause.** A rehearsal has 3 s. It was late on one worker and then on the other, which used up the job's two tries.

**Fix.** Such a return holds for 5 s, and the drain goes on until its patience ends.

**Test.** `WorkerRanksTest.aSlowStepOutlasts…`. The tester's script also passes.

**Cost.** None is recorded beyond that wait.

# drain-stops-offering-a-rare-kind

**Found by** the tester of [the rehearsals that caused it](drain-fills-an-untried-broken-worker.md) (a model), on real processes. No release had it.

**How it showed.** A paced drain had 3 loans among 8,000 other jobs. The receiver's worker failed two rehearsals of loans, and was then mended. No loan moved in the next 42 s, and the drain gave up.

**Cause.** The next trial's place was drawn among all jobs, but counted down only among the suspect ones.

**Fix.** The count wraps round at the end of each pass.

**Test.** None in the repository, since the simulator has one kind of job. The tester's script passes.

**Cost.** None is recorded.

# rehearsal-kills-workers-for-ever

**Found by** the tester of [the rehearsals that caused it](drain-fills-an-untried-broken-worker.md) (a model), on real processes. No release had it.

**How it showed.** A stay rule evicted 21 jobs, and the next step of the oldest ended its process. The receiver's worker died seven times in 90 s. That job was never named, and none of the 20 sound ones left.

**Cause.** Each new worker rehearsed the same first job, and a death in a rehearsal was charged to no job.

**Fix.** A job whose rehearsal got no answer is passed over for two minutes, and then for four times as long each time (`UnansweredRehearsals`).

**Test.** `WorkerRanksTest.aStepThatEndsItsProcess…`. The tester's script also passes.

**Cost.** If that job is the only one of its kind to be evicted, it still ends a worker at each of its ever rarer tries. The pauses start again at an election in the receiver's zone.

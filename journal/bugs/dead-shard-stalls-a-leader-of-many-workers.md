# dead-shard-stalls-a-leader-of-many-workers

**Found by** the tester (a model) of [drain-fills-cut-off-worker-of-two-kinds](drain-fills-cut-off-worker-of-two-kinds.md), on real processes. That fix caused it, and it was in no release.

**How it showed.** A zone had 100 workers that shared 100 kinds, and one of two shards was down. 10 of 83 moves of the other shard's job took over 500 ms, where the slowest had taken 59, and the zone could lose its leader.

**Cause.** With a shard down every worker has a handicap. For each pong, each kind of each worker was then compared with every other worker, on the leader's loop.

**Fix.** `Vacancies` finds each kind's least handicap once.

**Test.** None in the project shows it, since the answers are the same and only the time differs. `WorkerPoolTest` holds the answers.

**The tester of the fix** (a model) ran the story again. The slowest of 186 moves took 91 ms.

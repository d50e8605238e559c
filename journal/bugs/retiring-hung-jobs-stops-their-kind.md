# retiring-hung-jobs-stops-their-kind

**Found by** the tester of the fix for [retired jobs' amounts](retired-jobs-steps-in-doubt-stay-unknown.md) (a model). That fix caused it, and no release had it. Rank 2.

**How it showed.** An operator retired 180 jobs whose steps hung. 141 of those steps ran and hung again, which used up the worker's threads. The sound jobs of their kind stopped.

**Cause.** A retirement's pause opens an epoch, and the zone started the job in it.

**Fix.** The zone starts a job that is being retired only if the sink names steps in doubt for it to replay.

**Test.** `RetirementTest.noWorkerStartsTheJobAgain`.

**Cost.** Such a job answers no query, and its zone calls it waiting.

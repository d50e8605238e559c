# An eviction stops its jobs eight at a time

**How it showed.** A tester (a model) broke a worker that had already paid, and set a `--stay` rule whose only destination was that worker's zone. With `drain_patience_ms=12000`, 36 of 60 paying jobs had stopped there after two minutes, and more followed. The changelog says eight at most.

**Cause.** A zone closes only a worker on which the kind has never succeeded, so this one went on asking for [canaries](../canaries.md). The eviction therefore started again each time that it gave up, and each start had a new count.

**Fix.** The leader already kept an ended drain's canaries while any was in doubt. An eviction that starts again now goes on with those.

**What it costs.** If the operator retires all eight and no other step succeeds on that worker, the eviction waits for a `custody move` of a sound job, or for an election. `status` counts the jobs that it leaves.

**Test.** `CanariesTest.anEvictionSendsNoMoreCanariesOnceTheyHaveFailed`. With a worker that had paid, it saw 24 Seals in 400 s, and not 8.

# drain-ignores-the-kind-that-cannot-pay

**Found by** the tester of clients and connectors (a model).

**How it showed.** The receiver had two workers, of different kinds, and the one with the jobs' kind was cut off from the sink. A drain exited 0, and its 50 jobs paid nothing for as long as the cut lasted.

**Cause.** Our [earlier fix](workers-leads.md) had a zone name the shards that *none* of its workers reaches. A healthy worker of another kind hid the cut. So did a healthy one of the same kind that was full, since the other's room was still offered. We found that second case by reading.

**Fix.** A pong also names, by kind, the further shards that no worker of that kind reaches, and the sender compares that with its own workers of the kind. A zone offers no room on a worker that reaches fewer shards than another with all of its kinds, and says meanwhile that its room is in doubt.

**Tests.** `WorkerPoolTest.aDrainWaitsForTheWorkerOfItsKindToReachTheSink` and `aDrainSendsOnlyWhatFitsOnTheWorkersThatReachTheSink` failed before the fix. `norForOneOfAnotherKind` guards against waiting too much.

**Cost.** While one worker is cut off from a shard, its room counts for no job, even of another shard. If the other workers are full, a move waits.

**Turned down.** One mask for the zone, of the shards that *any* kind misses. One small kind's worker would then hold up every drain.

**The tester of the fix** (a model) broke its first form (cut-off-worker-of-two-kinds-has-no-room). It withheld a worker's room if a better one shared *any* kind, and did not call that doubt. So jobs of its other kind heard "no room" beside 750 MB, even in the moment in which workers differ over a paused shard.
`WorkerPoolTest.noMoveIsRefusedForRoomThatOnlyACutHides` failed on that form.

A second tester (a model) showed that a cut-off worker with a kind of its own still offered room to all its kinds, [which is mended](drain-fills-cut-off-worker-of-two-kinds.md). It also saw that `status` is silent for at least 40 s while a drain waits for such room.

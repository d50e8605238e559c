# drain-fills-cut-off-worker-of-two-kinds

**Found by** the second tester (a model) of [drain-ignores-the-kind-that-cannot-pay](drain-ignores-the-kind-that-cannot-pay.md), as what that fix leaves. **It is open.**

**How it shows.** A big worker was cut off from the sink, and had a kind that its zone's small, sound worker lacked. A drain exited 0, and 165 of 1,200 jobs landed on it and paid nothing, though another zone had room. No step is lost.

**Cause.** A zone offers a worker's room for all its kinds or for none.

**What failed.** Offering none had jobs of its own kind refused for lack of room, whenever a shard paused.

**What is left to try.** Offering its room for just the kinds that no better worker has.

**Test.** `WorkerPoolTest.evenIfTheCutOffOneHasAKindOfItsOwn`, marked as a known bug.

# One worker's death exhausted the leader's heap

**Found by:** the reviewer of root causes (a model).

**How it showed:** A worker with 1,400 jobs of 600 KB was killed, and 16 others had room. The leader ran out of memory, and then its successor.

**Cause:** Unobeyed Starts were bounded at 48 MiB for each worker, with no total.

**Fix:** One budget of 96 MiB covers all workers, and each may have as much as is still free. Small Starts always pass, up to 32 KiB a worker. The states that leaving workers hand back had the same fault, and now share 32 MiB.

**Test:** `RoomTest.aDeadWorkersStatesAreReadOnlyAsFastAsItsHeirsTakeThem`, in which all 192 MiB left at once before.

**The tester of the fix** (a model) noted that a frozen worker's Starts left the budget when it was dropped, though its stream still held them. They now count until the stream ends. `RoomTest.startsThatWaitForWorkersThatHaveFrozenStillCount` failed before.

**Cost:** Workers confirm orders twice a second, so many heirs together now get at most about 190 MiB of states a second.

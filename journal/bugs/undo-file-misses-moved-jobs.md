# undo-file-misses-moved-jobs

**Found by** the tester of load (a model), on real processes.

**How it showed.** A stalled drain was cancelled, and `drain jobs --back` exited with 0. Its file had 303 of the 733 jobs that the drain went on to move.

**Cause.** A drain had ended while its sealed moves were open, and a move is counted only once it is done. A pause, a drain that gives up, and `WatchDrain` had the same mistake.

**Fix.** `Transfers.describe` alone decides whether a drain's counts are final. It counts the drain's moves that await a verdict or the sink, from the replicated rows, as `unsettled`. Until that is 0, the zone withholds the last page of moved jobs, and `WatchDrain` does not show the end. So older clients wait or fail too. `drain jobs --back` of a running drain exits with 3.

**Test.** `DrainEndsTest.noListOfItsMovesEndsWhileOneMayYetBeCounted`.

**Cost.** A watcher of a drain to a dead zone waits until that zone is back or written off. Describing a drain that is not running visits every open move. Nothing new is stored.

**Turned down.** Keeping the state `RUNNING` in every call until then. `custody drain` would never give up on a dead destination, and the zone could start no other drain of those jobs.

**The tester of the fix** (a model) paused a drain during a one-way cut. The undo file waited, and had all 1,437 jobs. A zone that still runs 0.4.0 gives a short list, even to the new command.

# drain-jobs-lists-other-moves

**Found by** the tester of moves (a model).

**How it showed.** A named move had a drain's id as its request id, and `drain jobs --back` listed it among the drain's jobs.

**Cause.** The listing searched the zone's history for Seals with that id.

**Fix.** It reads the Seals that the log counted for the drain, as `WatchDrain` does. Release 0.2.0 noted none, so a drain that it began is still searched for. The search now also demands the drain's operator, reason and labels.

**What cannot be fixed.** A move by name that has all of those and the id is still listed for a drain of 0.2.0. Its Seal has the same fields as the drain's own, and 0.2.0 kept only a count once a transfer had settled.
Only dates could exclude those made after the drain, and they come from different leaders' clocks, so that could drop a job that the drain did move.

**Test.** `DrainAnswersTest.aMoveWithTheDrainsIdIsNotAmongItsJobs`, which failed before the fix, and in its two searches before the second. `butASearchCannotTellOneThatIsJustLikeTheDrainsOwn` shows what is left. `Format1Test` shows that the search misses no Seal of the evictions in 0.2.0's logs. Those logs have no Seal of an ordinary drain, whose fields we took from 0.2.0's code.

**Cost.** None. The listing no longer reads all later history.

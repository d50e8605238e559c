# drain-jobs-lists-other-moves

**Found by** the tester of moves (a model).

**How it showed.** A named move had a drain's id as its request id, and `drain jobs --back` listed it among the drain's jobs.

**Cause.** The listing searched the zone's history for Seals with that id.

**Fix.** It reads the Seals that the log counted for the drain, as `WatchDrain` does. Release 0.2.0 noted none, so a drain that it began is still searched for, and can still be wrong in this way.

**Test.** `DrainAnswersTest.aMoveWithTheDrainsIdIsNotAmongItsJobs`, which failed before the fix.

**Cost.** None. The listing no longer reads all later history.

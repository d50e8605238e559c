# eviction-cannot-be-paused

**Found by** the tester of moves (a model).

**How it showed.** An eviction that waited for a destination refused a pause, as "ended", and moved its jobs once that zone opened.

**Cause.** Such an eviction is stored as finished, and the leader starts it again when a job could go.

**Fix.** The leader logs a restart just ahead of the pause or resume, so the meaning of no entry changes. There was a second way to lose a pause: the drain finished while the pause was on its way through the log, and the finish overwrote it. A drain now stands still while it is being updated.

**Test.** `DrainAnswersTest.anEvictionThatWaitsForADestinationCanBePaused` and `anEvictionThatIsPausedAsItFinishesStaysPaused`. Both failed before the fix.

**Cost.** A paused eviction names no jobs as left until it has run again. `status` still counts them.

# old-release-leader-overwrites-true-disk

**Found by** the tester of [the proof that a copy needs](waiting-false-replica-replaces-true-data.md) (a model), on real processes, in 6 zones of 7.

**How it showed.** A finalized zone was put back to images that ran 0.4.0. One true machine then returned, copied their rows, and lost its three confirmed jobs.

**Cause.** 0.4.0 lists no terms, so an empty list counted as proof.

**Fix.** It does so only for a replica that is not finalized. The message about two histories also gives the remedy for either side, since the tester saw it name only the wrong one.

**Test.** `TwoHistoriesTest.aFinalizedReplicaTakesNoCopyFromAnEarlierRelease`, which failed before. The script and its control now pass.

**Cost.** None. No new tester has tried the fix.

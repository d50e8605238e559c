# bad-sector-and-a-restart-stop-the-site

**Found by** the tester of [the fix for bad sectors](bad-sector-is-never-repaired.md) (a model), which had missed it. Rank 2.

**How it showed.** One replica had a bad sector, and another restarted before the repair, as after a power cut. The first waited for a leader's word, and the second for the first's answer.

**Fix.** The data is also set aside if every other member answers that it is *whole*: it has data, and did not begin with none and has yet to catch up. That last is a new flag in the file `state`.
So this is the one lost disk that a site survives, which the model already has. Two replicas cannot both be granted it, since each is silent while it asks, and is then not whole until it has caught up.

**Tests.** `BadSectorTest.itIsRebuiltThoughTheOthersHaveRestartedAndWaitForIt` and `butNotWhileAnotherIsBeingRebuilt`, and `StandingTest.aNewDiskIsWholeOnlyOnceItsLogHasReachedItsFloor`.

**Cost.** One more sync at a replica's first start. A lasting fault of shared storage can now cost one replica a rebuild, if the other two start in spite of it. Replicas of 0.3.0 never say that they are whole.

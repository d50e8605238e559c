# A dry run spread jobs evenly, and the drain by room

**Found by:** the tester of moves (a model).

**How it showed:** The dry run said 500 and 500. The drain sent 887 and 113.

**Cause:** The two had separate rules.

**Fix:** Both send the next job where `Previews.filled` is least. The drain does so a stretch of jobs at a time, so the two can differ by a stretch.

**Test:** `RoomTest.aDryRunSpreadsJobsAsTheDrainDoes`, which failed before.

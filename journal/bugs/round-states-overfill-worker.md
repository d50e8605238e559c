# States of a round size took twice their room

**Found by:** the tester of payments (a model).

**How it showed:** At 85% of the room, 121 of 152 jobs with states of exactly 1 MiB failed with OutOfMemoryError.

**Cause:** With its header such an array takes two of G1's regions, and was counted as one.

**Fix:** Each new state, and each Start's, is copied into arrays of 32 KiB (`KeptBytes.compact`), so it takes what its size says. `Footprint` is unchanged, so zones and workers of either release still count alike.

**Test:** `WorkerLimitsTest.aStateIsKeptInSmallArraysOfItsOwn`, which failed before.

**Cost:** One more copy of each changed state. `byteAt` on a big state is slower, since it is now a rope.

# A drain sent grown jobs where they did not fit

**Found by:** the tester of payments (a model).

**How it showed:** 300 jobs that had grown to 1 MB were drained to a zone with room for 179. The drain exited with 0, and 122 stopped paying.

**Cause:** Every plan went by the stored state's size, and a Seal whose worker answered late carried that small state past the receiver's check too.

**Fix:** See [room that is not known](room.md).

**Test:** `RoomTest.aDrainAndItsDryRunGoByWhatStatesHaveGrownTo` and `soDoesANewLeaderWhoseWorkerIsLate`. Both failed before.

# A drain of a restored zone misses its forgotten jobs

**Fixed in the command, and open in the API.** Seen by the second tester of the clients, and traced by the tester of the fixes to answers (both models). Rank 2.

**How it showed.** A zone was put back on a backup from before its five jobs came, and knew that. `drain` said "0 of 0 jobs moved", and exited with 0. After `zone recover`, the five paid from the drained zone.

**Cause.** A drain goes by the zone's own rows.

**Fix.** `DrainWatch`, which follows every drain and eviction, asks the zone at the end. If it is restored or still searching, the command exits with 1.

**Test.** `EmptiedZoneTest.itFailsIfTheZoneMayHaveForgottenJobs`.

**Left to try.** The zone should refuse `StartDrain` and `UndoDrain` then, and a running drain should say that its list may be short. Until then `a_finished_undo_left_nothing_unnamed`, in the check of a record, can fail on such an undo.

# dry-run-blocks-jobs-that-fit

**Found by** the tester of the zones' core (a model), on real processes.

**How it showed.** With one worker for each of two kinds, a dry run called 90 of 500 jobs blocked, and the drain moved all.

**Cause.** It took the bytes of all kinds from each kind's room.

**Fix.** It counts bytes for each room.

**Test.** `RoomTest.aDryRunGivesEachKindItsOwnWorkersRoom`.

**Cost.** None. Where workers' kinds overlap only in part, the dry run is still an estimate, since it cannot know which worker each job will get.

No tester has tried it yet.

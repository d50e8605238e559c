# A worker that joined was given every grown job

**Found by:** the tester of payments (a model).

**How it showed:** It was filled to 223% of its room, and the jobs were traded back and forth.

**Cause:** Evening out weighed each job by its stored size, against a load that included the growth.

**Fix:** See [room that is not known](room.md).

**Test:** `RoomTest.aWorkerThatJoinsGetsOnlyItsShareOfGrownJobs`, which saw 38 reassignments of 21 jobs before.

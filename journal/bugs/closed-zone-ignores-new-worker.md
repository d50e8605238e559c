# A closed zone gave a new worker nothing

**Found by:** the tester of payments (a model).

**How it showed:** `status` said to add a worker for jobs that had outgrown their room, and that did nothing.

**Cause:** Evening out was skipped in every closed zone, where one that is being emptied was meant.

**Fix:** It is skipped only while a drain of a closed zone runs, and even then not for a worker that is over its room.

**Test:** `StalledJobsTest.aClosedZoneGivesANewWorkerTheJobsThatOutgrewTheOld`, which failed before.

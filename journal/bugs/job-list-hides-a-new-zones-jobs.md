# job-list-hides-a-new-zones-jobs

**Found by** the tester of clients (a model).

**How it showed.** With a federation file from before a zone was added, `job list` showed 4 of 10 jobs and exited with 0.

**Cause.** It dropped each head whose zone it was not listing, which was meant for written-off zones.

**Fix.** It drops only those. For a zone that the file lacks it names the zone and exits with 3, as `job show` and `move` now do.

**Test.** `MoverTest.aJobInAZoneThatTheFileLacksIsNoBadArgument`, and `JobsIT.aListIsIncompleteIfTheFileLacksAJobsZone`.

**Cost.** None.

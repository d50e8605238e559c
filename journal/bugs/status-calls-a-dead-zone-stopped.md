# `status` calls a dead zone stopped

**Found by** the tester of the operator's tools (a model).

**How it showed.** A drained zone was opened and given jobs while its peers were down, and then died. `status` exited with 0.

**Cause.** `Health.isStopped` believed the peers' last advert, and the sink was not asked.

**Fix.** The sink counts the jobs of every zone that is down, and one with any is not stopped. If the count fails, `status` exits with 3.

**Test.** `OutagesTest.aZoneIsNotStoppedOnItsPeersWordIfTheSinkCountsJobsInIt`.

**Cost.** `status` reads the sink's heads while a zone is stopped. The alert `CustodySiteDown` still goes by the peers.

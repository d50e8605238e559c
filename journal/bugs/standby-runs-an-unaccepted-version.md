# A standby runs a version that it has not accepted

**Found by** a takeover on real processes, and by a zone's recovery.

**What happened.** z01 upgraded 67 jobs to version 4, and was taken over. The standby's worker had that jar, but the standby had accepted only version 2. The jobs paid there at version 4, with a build that no operator of that zone had accepted.

**Cause.** Accepted code was checked where a job is created, upgraded or moved. A takeover and a recovery pass none of those. A zone does not know its jobs' versions, and a worker did not know what its zone accepts.

**Fix.** Each Start names the worker's versions that the zone does not accept. The list is empty except during a release. The worker fails a job that needs one. A change to the accepted code starts failed jobs again, so `code accept` is the whole cure.

`standby_unfit` did warn, but said "has no worker with the code of loan". It now names the version.

**Test.** `TakeoverTest.aStandbyRunsNoVersionUntilItHasAcceptedItAndSaysSoBeforehand`. The planted bug `unaccepted-version-runs` takes the fix out.

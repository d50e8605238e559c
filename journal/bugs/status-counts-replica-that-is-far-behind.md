# status-counts-replica-that-is-far-behind

**Found by** the tester of storage (a model).

**How it showed.** A follower had been paused, and had applied 4 of 68 entries. `status` exited 0, so the operator stopped the next replica as the manual says, and the zone committed nothing for 61 s.

**Cause.** A replica counted as serving once its gate was open and it heard a leader. The gate closes only at a start.

**Fix.** The leader names each voter that lacks the first entry of its term, or one that was committed one to two seconds ago. `status`, the alerts and the console count such a replica as waiting, and so report `no_spare`.

**Tests.** `HealthTest.aFollowerThatIsCatchingUpIsNoSpare` and `StandingTest.theLeaderNamesAVoterUntilItHasCaughtUp`.

**Cost.** A rolling restart waits until each replica has really caught up.

**Turned down.** Comparing the replicas' `applied_index`. They are read at different moments, and a quorum needs entries stored, not applied. Using only the time, without the term's first entry: a new leader would call everyone current for two seconds, just when a rolling restart asks.

**The tester of the fix** reran the case, and saw `status` stay well under load.

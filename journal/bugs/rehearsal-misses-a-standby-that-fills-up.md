# rehearsal-misses-a-standby-that-fills-up

**Found by** the tester of the core (a model), in 0.5.0.

**How it showed.** A standby's own jobs took nine tenths of its heap. `status` and the dry run passed, and the takeover left 45,000 of 100,000 jobs.

**Cause.** Both asked only whether the standby was full already, and added up only its workers' room.

**Fix.** A zone says how many more jobs its replicas can hold. `status` and the dry run compare its share with that, and the takeover counts the jobs that it has decided on against the same figure.

**Not covered.** The figure assumes jobs whose ids and labels are as long as those of the standby's own.

**Test.** `LastChanceTest.aFullStandbyHoldsItUp…`, which fails without the fix.

**Cost.** None.

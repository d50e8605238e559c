# `up` returns before the sink resumes

**Found by** a tester (a model). `status` failed a second after `custody up` had said that everything was up.

**Cause.** `up` took a shard for ready once it had a leader. After a cold start, the shard still waits to hear from its zones.

**Fix.** `up` and the drills wait until no zone is awaited. They do not wait for a halted shard or a missing database, since the operator needs the processes running to mend those.

**Test.** `DownIT.upWaitsForTheSinksCheckAfterAColdStart`.

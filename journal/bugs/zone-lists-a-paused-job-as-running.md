# A zone's list calls a paused job running

**Found by** the checker of recorded histories (a model).

**How it showed.** `job list --zone z01 --status running` always listed paused jobs.

**Cause.** Only the sink knows of a pause, and the list asked only the zone.

**Fix.** It asks the sink about each 1,000 jobs. If that fails, it still lists them all, as `running or paused`, and exits with 3. The list of all zones says the same of a silent shard's jobs, which a tester of the fix found missing.

**Test.** `UnknownAnswersTest.aZonesListAsksTheSinkForPauses`.

**Cost.** One more call for each 1,000 jobs.

## A zone's own API

`GetJob` and `ListJobs` still gave such a job as `RUNNING`. The zone now asks the sink, and answers `WAITING` with `paused`, or sets `sink_problem` within 2 s. `ExpiredCallsTest.aZoneCallsNoPausedJobRunning` tests that. It costs a round trip to the sink, which `without_sink` spares.

A new status `PAUSED` was rejected. An auditor of 0.5.0 would read it as "not held", and accuse the zone.

A zone's count `running` still includes paused jobs, so every page calls it "started". An exact count needs the pause in each job's row at the zone, and so a new format.

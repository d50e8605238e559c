# A zone's list calls a paused job running

**Found by** the checker of recorded histories (a model).

**How it showed.** `job list --zone z01 --status running` always listed paused jobs.

**Cause.** Only the sink knows of a pause, and the list asked only the zone.

**Fix.** It asks the sink about each 1,000 jobs. If that fails, it still lists them all, as `running or paused`, and exits with 3. The list of all zones says the same of a silent shard's jobs, which a tester of the fix found missing.

**Test.** `UnknownAnswersTest.aZonesListAsksTheSinkForPauses`.

**Cost.** One more call for each 1,000 jobs.

# forced-rotation-reuses-a-roster-version

**Found by** the tester of operators' tools (a model), on real processes, in two runs of two.

**How it showed.** A zone's data and its `root/` were both restored from before a rotation. The runbook's forced rotation signed a second roster 2, and exited with 0. No site took it, so a job that was sealed to the zone stayed stopped.

**Cause.** The version followed only `root/` and the zone, though `site.json` showed that it was spent.

**Fix.** It also follows the successor of the newest roster that the description retires.

**Test.** `KilledChangesTest.aVersionIsNotUsedAgain…`, which failed before the fix.

**Cost.** None. By reading, a version can still be used twice if the first rotation was also killed before it wrote `site.json`.

No tester has tried the fix.

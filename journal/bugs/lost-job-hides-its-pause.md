# lost-job-hides-its-pause

**Found by** the tester of recoveries (a model), on real processes. No release had it.

**How it showed.** The lists of lost and stranded jobs did not say that a job was paused. The manual says to create each listed job again. So a job that was paused for a sanctions check would have paid.

**Fix.** Both lists have the column `paused`, and the manual says to wait with those jobs.

**Test.** `RecoveredZoneIT` loses a paused job, and failed before the fix.

# transfers-omits-a-new-zone

**Found by** the tester of the operator's tools (a model).

**How it showed.** One operator's federation file was from before z02 joined. z02 had five jobs sealed to z01. `custody transfers --to z01` said "No unsettled transfers", and exited with 0. The runbook goes by that answer before a write-off.

**Cause.** "Every zone" meant those in the file. [The same bug in `job list`](job-list-hides-a-new-zones-jobs.md) had been fixed in that command alone.

**Fix.** `Sites.eachZone` runs a listing at every zone, and then asks them for their peers. If the file lacks one, it names it and exits with 3. `status` makes the same check on the answers that it has.
The zones are asked, and not the sink, so that these commands still work while the sink is down.

**Test.** `JobsIT.aListIsIncompleteIfTheFileLacksAJobsZone`, which failed at `transfers` without the fix.

**Cost.** One more call to each zone.

**Its tester.** `transfers` and `status` held, but [`drain list` did not](drain-list-omits-a-new-zone.md).

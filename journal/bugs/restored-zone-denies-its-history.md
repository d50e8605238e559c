# restored-zone-denies-its-history

**Found by** the tester of recoveries (a model), on real processes. 0.3.1 reads departures in the same way, but was not run.

**How it showed.** Jobs moved both ways between z01 and z02, and z01 named z02 as its standby. z01 was then restored to before all that, and recovered. Each of these commands exited with 0.

| Command | What it said | Fix |
| --- | --- | --- |
| `lineage departures z01` | "Nothing left z01 in that period" | It also reads every lineage, if the period begins before the recovery |
| `lineage departures z02` | A move that z01 had admitted was `UNSETTLED` | A restored destination's verdicts come from the sink |
| `lineage visits JOB --zone z02` | "No such job was there" | It fails if the zone has fewer notes than the highest version of one |

**Cause.** These commands believed that a zone which answers has all that it ever signed.

**Also considered.** `departures` could simply fail for such a period. But the sink has the Seals, and an auditor would never get that answer again. The sink keeps only the newest note, so `visits` has no such choice.

**Test.** `RecoveredZoneIT` failed in all three ways before the fix.

# visits-hides-that-a-job-is-stranded

**Found by** the tester of an auditor's questions (a model), on real processes.

**How it showed.** After a write-off, `visits` called jobs `STILL_THERE` and `OFFERED` with no word of it.

**Cause.** The command never used the lineage's `strandedBy`.

**Fix.** A new last column, `stranded_by`, is set for each visit that has not ended.

**Test.** `ConsoleAlarmsIT`, which was not run against the old code. That has no such column.

**Cost.** None.

No tester has tried the fix yet.

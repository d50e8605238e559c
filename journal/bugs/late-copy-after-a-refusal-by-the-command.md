# late-copy-after-a-refusal-by-the-command

**Found by** the tester of clients (a model), on real processes, with a proxy that held up a call.

**How it showed.** `finalize` got no answer. Run again while a replica was down, it said "Nothing was changed". The first call then arrived, and the zone went to format 6. `job retire` did the same while a zone that had held the job was silent. By reading, so could `federation write-off`.

**Cause.** The command refused by itself, so the leader had answered no repeat.

**Fix.** A leader takes an answered dry run of `Finalize` or `WriteOff` for a repeat of the real call. A write-off always began with one, and `finalize` now sends one to each site before it refuses. [`job retire` exits with 3](late-retire-outlives-its-refused-rerun.md) in that case.

**Test.** `AnsweredCallsTest.aDryRunAfterWhichItsCommandMayRefuse…`, which failed without the fix.

**Cost.** If a site that it names has no leader, `finalize` waits, and exits with 3 and not 1. A caller may be asked to repeat one of those calls after another's dry run.

**A `job retire` that exits with 3 may still be carried out.** That is what exit 3 means: the outcome is unknown. Its first run timed out, and its second sent nothing, so neither said that the job was not retired. The late copy can end the job only in the zone and at the epoch that the first run found, after it had ruled out a false copy.
No command can do better while the zone does not hear it. A call that is lost and one that is held up look the same to their sender, and a held-up call looks like a new one to the zone.

No tester has tried the fix yet.

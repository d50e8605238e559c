# write-off-list-grows-after-final

**Found by** the tester of lost and restored zones (a model), on real processes.

**How it showed.** A zone ran on a backup during a write-off, and then got its true disks back. They had a Seal to the lost zone. The job was stranded after the list was given, and `status` was well.

**Cause.** The shard took the Seal, and nothing noted that the list had changed.

**Fix.** It cannot be prevented, since the Seal was only on absent disks, and refusing it would not start the job again. `GrownLists` counts such jobs in the shard's replicated totals. `status` fails with `jobs_unlisted` and names the last 20, until the sink's operator has had the list again. The counts only rise, so a late copy of that call hides no later job.

**Test.** `WriteOffStagesTest.aJobThatIsStrandedAfterTheListWasGiven…` and `HealthTest.aJobThatWasStrandedLate…` failed before the fix.

**Cost.** It needs format 6 at the shard.

No tester has tried the fix yet.

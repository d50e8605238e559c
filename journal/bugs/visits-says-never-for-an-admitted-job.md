# visits-says-never-for-an-admitted-job

**Found by** a tester (a model), on real processes.

**How it showed.** Two zones were cut off from the sink as a job moved between them. `lineage visits` said that the job was never in the zone that had admitted it.

**Cause.** The auditor dropped every record above the sink's head, and took the rest for the whole history. A search also skipped jobs whose Create the sink lacked.

**Fix.** `Trail` follows the records that extend the head, asking each zone once, and keeps them apart as the `Sequel`, which no export has. See [an auditor's "no"](../an-auditors-no.md).

**Test.** The first four tests of `NoWithoutProofTest` failed before the fix.

**Cost.** `visits`, and `where` about the present, exit with 3 while the job's last holder is silent or restored.

**The tester of the fix** (a model) saw `visits` follow an Admit that the sink lacked, also after one write-off, and found [a gap](visits-says-never-for-a-stranded-job.md) after two.

# visits-says-never-for-a-stranded-job

**Found by** the tester (a model) of [the fix that needs the last holder's word](visits-says-never-for-an-admitted-job.md), on real processes. 0.4.0 has it too.

**How it showed.** A job moved between two zones that were cut off from the rest, and both were lost. `visits` was incomplete until they were written off. It then said that the job had never been in the second.

**Cause.** The fix made an exception for stranded jobs, whose chain ends at the sink. That ends their payments, but shows nothing of where their state went.

**Fix.** The exception is gone. `where`, like `visits`, prints what it knows before it fails.

**Test.** `NoWithoutProofTest.andAWriteOffIsNoNewEvidence` failed before the fix.

**Cost.** Both commands exit with 3 for ever about the present of a job that a written-off zone had last.

No tester has tried the fix yet.

# A replay skipped steps that a recovered sink lacked

**Found by** seed 604759, at 034e0e68. No release had it.

**How it showed.** A zone answered a recovery of the sink from a backup, and then got its original disks back. Those knew of a job's step 585, but the sink's last was 577. The job failed on every worker with "step 585 cannot follow the sink's last step".

**Cause.** The Java worker replays up to the last step that its zone knows of, and writes only that one. The sink usually takes such a write as a report of the steps between. It does not once the job has paid, or a new version has begun, since the recovery. The worker then gave up, though its state was not ahead of the ledger.

**Fix.** If the shard has been recovered, the worker goes back and writes each step. They are paid as new, and no reader had got them. A shard that was never recovered can lack a step only if it was restored, so there the job still fails.

**Test.** `RecoveredSinkTest.aJobPaysOnThoughThoseDisksKnowOfStepsThatTheSinkNoLongerBelieves` failed before the fix.

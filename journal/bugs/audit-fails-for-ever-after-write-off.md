# audit-fails-for-ever-after-write-off

**Found by** the tester of the fix of [alarm-outlives-write-off](alarm-outlives-write-off.md) (a model).

**How it showed.** A zone is restored to before it retired a job, is drained, and is written off. The audit then exits 1 for ever, since the receiver has the job as disputed. `lineage show` does not mark the false Seal.

**Cause.** `Trail` knew a fork only by both of its records, and the true one was only in the lost zone.

**Fix.** The hash that the sink's branch cites stands for the missing record. `lineage show` marks another record in its place as a false branch.
The audit first went by that too, and now goes by [who the disputing zone says began the branch](dispute-outlives-write-off.md).

**Test.** `AuditorTest.aRecordInThePlaceOfTheSinksHeadIsAFalseBranch`, which failed before the fix. No tester has tried to break the fix yet.

**Cost.** None.

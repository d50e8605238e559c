# audit-fails-for-ever-after-write-off (open)

**Found by** the tester of the fix of [alarm-outlives-write-off](alarm-outlives-write-off.md) (a model).

**How it shows.** A zone is restored to before it retired a job, is drained, and is written off. The audit then exits 1 for ever, since the receiver has the job as disputed. `lineage show` does not mark the false Seal.

**Cause.** `Trail` knows a fork only by both of its records, and the true one was only in the lost zone.

**Left to try.** Count as a fork any record whose position is that of the sink's head, or of the missing record, and whose hash differs. There was no time to try it.

**Test.** `AuditorTest.aRecordInThePlaceOfTheSinksHeadIsAFalseBranch`, marked as a known bug. It shows the unmarked Seal, and not the audit's exit.

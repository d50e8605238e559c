# write-off-lists-a-job-twice

**Found by** the tester of operators' procedures (a model).

**How it showed.** A job on its way between two zones was on the lists of both write-offs. Made again from each, as the runbook said, it paid 13 instalments twice.

**Cause.** The list had every job whose head involves the zone, and the sink did not keep the order of write-offs.

**Fix.** A write-off's row now has its number, `stranded_by` names the earlier of a job's two ends, and the list goes by that. The number is never used to decide anything, so replicas of both releases apply a log alike.

**Test.** `WriteOffTest.aJobIsStrandedByTheFirstOfItsEndsToBeWrittenOff`, `TrustTest.theOrderOfWriteOffsOutlastsARestart` and `RunbookIT.twoZonesAreLostForGood`.

**Cost.** Write-offs that an earlier release applied have no number. They come before all others, in order of name, so such a job is on one of their lists, though perhaps not the first that was printed.

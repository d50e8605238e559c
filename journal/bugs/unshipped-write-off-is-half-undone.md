# A recovery undoes half of a write-off

**Found by** the tester of related places (a model).

**How it showed.** A write-off timed out with the storage away, but `job show` called a job stranded, and another zone logged the write-off for good. After a recovery the job paid again, and could not move there.

**Cause.** Probes, heads and the status told of both stages at once.

**Fix.** They hide a stage until it is shipped. No write-off begins while the log fails, and none becomes final before its declaration is shipped. See [the design](../replies-wait-for-the-log.md).

**Test.** `UnshippedFactsTest.nobodyHearsOfAWriteOffThatIsNotShipped` and `WriteOffStagesTest.neitherStageIsAcknowledgedOrListedUntilItIsInTheOffsiteLog`.

**Cost.** A write-off needs a working log.

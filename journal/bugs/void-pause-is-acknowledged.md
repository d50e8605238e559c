# A pause that a recovery lost is acknowledged

**Found by** the tester who checked records of requests (a model).

**How it showed.** `job pause` and `job retire` waited for the log. The sink was lost, and a standby took the jobs over. When their zone came back, both commands succeeded, and both jobs paid on.

**Cause.** `ShippingWatch` carried a wait over to the next recovery, whose log lacked the record.

**Fix.** Every wait names the recovery in which it began, and is lost in a later one. The client then asks the sink about a pause, and a retirement is answered as in doubt. A repeated retirement asks the recovered sink for its head. See [the design](../replies-wait-for-the-log.md).

**Test.** `UnshippedFactsTest.aPauseAndARetirementThatATakeoverMadeVoidAreNotAcknowledged`, and the planted `wait-outlives-a-recovery`.

**Cost.** A retirement that a recovery overtakes must be repeated.

# read-fault-condemns-majority

**Found by** the tester of the fixes to replicas (a model). Rank 1. It was never released.

**How it showed.** Reads of a zone's tables failed for 2 s during a drain, with no byte damaged. Two leaders in turn condemned their sound data, and the zone waited for an operator to accept a loss.

**Cause.** The first fix of [bad-sector-is-never-repaired](bad-sector-is-never-repaired.md) read again microseconds after the failure, so any real fault looked lasting.

**Fix.** That fix was undone, since the bug that it cured is the milder. A failed read ends the replica, and its data stays.

The second fix of that bug asks the other replicas first.

**Tests.** `BadSectorTest.aFaultThatHasPassedCostsNoData` and `aFaultThatAMajoritySharesCostsNoData`.

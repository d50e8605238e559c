# bad-sector-outside-tables

**Found by** the tester of the fixes to replicas (a model). Rank 3.

A replica whose `MANIFEST` or `state` read as an I/O error exited at every start. It has the cause, fix and tests of [bad-sector-is-never-repaired](bad-sector-is-never-repaired.md), whose first fix missed it.

**Test.** `BadSectorTest.aFileThatStillCannotBeReadIsRebuilt`.

# java-repeat-of-a-move-asked-early

**Found by** the tester of the fixes to calls (a model).

**How it showed.** A Java request named the job's next epoch, and heard `EPOCH_NOT_HELD`. Once the job had reached that epoch in another zone, its repeat moved it.

**Cause.** The client sent the request to the job's present zone, which remembered the refusal, and the repeat to the zone that held the epoch.

**Fix.** An epoch that has not begun gets an error and no outcome, and no zone is asked to move anything.

**Test.** `MoverTest.aRequestForAnEpochThatHasNotBegunGetsNoOutcome`, which failed before the fix.

**Cost.** None.

**Turned down.** Asking earlier zones about every request that has an epoch would make each such move depend on them.

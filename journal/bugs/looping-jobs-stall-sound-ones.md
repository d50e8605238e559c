# Looping jobs stopped sound ones, unreported

**Found by:** the tester of this fix (a model).

**How it showed:** With 100 looping jobs on two cores, five sound jobs paid nothing for 30 s, and `status` was well. [The fix for busy steps](busy-steps-fail-as-hung.md) caused this.

**Cause:** Loops now held their places for minutes. A sound step was slow on the wall among them, found no place, and was put off each time. Slow steps did not count as overdue.

**Fix:** A step is put off only once it has itself taken 50 ms more than twice the longest that its job has been seen to take. Every due step [counts as overdue](status-well-while-jobs-fall-behind.md).

**Test:** `StepRunnerTest.aStepThatHasHadLittleTimeIsNotPutOffThoughHungOnesHoldEveryPlace`, which failed before.

**Cost:** Loops are failed late, and no fix is possible. Until a step has had its 10 s of a core it cannot be told from a sound one that needs 9.9, and failing those is [the worse bug](busy-steps-fail-as-hung.md).
So whatever the order, the last of 100 loops on two cores is failed after 500 s at the earliest. They pay nothing meanwhile, sound jobs go on, and `status` names the worker.

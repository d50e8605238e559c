# Steps that waited for a core were failed as hung

**Found by:** the tester of payments (a model).

**How it showed:** 60 steps of 1 s each fell due together on two cores. All 60 failed after 10 s.

**Cause:** A step of over 50 ms gets a thread of its own, so that healthy jobs pass hung ones. Each was then charged the time on the wall, with a thirtieth of a core.

**Fix:** `StepClock` charges a computing step its thread's CPU time, and a sleeping or blocked one the time on the wall, unless it waits for a lock that a computing step holds. A computing step that was interrupted for want of a place now waits for one, and is not interrupted again and again.

**Test:** `StepRunnerTest.timeThatAStepSpendsWaitingForACoreOrForABusyNeighbourIsNotHeldAgainstIt`, which failed before, and `aStepThatComputesWithoutEndFails`.

**Cost:** Steps that loop for ever are failed later when there are more of them than cores.

**What failed:** Limiting threads to the cores was considered and not built: a sound job would then wait 10 s behind each endless loop.

**The tester of the fix (a model):** found [a variant that it missed](native-steps-fail-as-hung.md) and [a bug that it caused](looping-jobs-stall-sound-ones.md).

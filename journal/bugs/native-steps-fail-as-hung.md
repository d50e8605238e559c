# Steps in native code or a parallel stream still failed as hung

**Found by:** the tester of this fix (a model).

**How it showed:** After [the first fix](busy-steps-fail-as-hung.md), 60 steps that each gzip for 1 s still all failed. So did 38 of 60 that sum a parallel stream.

**Cause:** A thread in native code, or one that waits for a pool, was charged the time on the wall.

**Fix:** Native code is charged its CPU time, or its share of the wall's among the kind's running steps if that is more. A step that waits is charged that share while the common pool, or a thread that the job has made, is at work.

**Test:** `StepRunnerTest.norIsTimeInWhichItWaitsForACoreInNativeCode` and `norTimeInWhichItSharesAPoolWithOthers`. Both failed before.

**What is left:** Work that a step hands to virtual threads still counts by the wall.

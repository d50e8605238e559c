# second-recovery-names-no-replay

**Found by** the tester of the fixes for lost sites (a model), by reading. The simulator then showed it.

**How it showed.** A recovery put a step in doubt, and the job replayed it. A second recovery lost that replay. The step then stayed `unknown` until the job's next step, or for as long as it was paused.

**Cause.** The shard named for replay only the steps that the latest recovery had entered.

**Fix.** It names every job whose last step lacks its effects.

**Test.** `UnshippedStepsTest.aJobThatSleepsReplaysAgainIfASecondRecoveryLosesItsReplay`.

**Cost.** A job whose replay cannot help starts again once in each recovery.

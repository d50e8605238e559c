# Two recoveries leave a step unknown

**Open.** Found by seed 3000301, at 417d4659. Rank 1.

**How it shows.** The sink is recovered twice in 16 s, and a job's zone is silent through the second recovery. The job then moves twice. Its step 4 is in doubt, with no amounts.

**Cause.** Not traced. [A second recovery's replays](second-recovery-names-no-replay.md) are the first place to look.

**Test.** `FailingSeedsTest.aStepKeepsItsAmountsThroughTwoRecoveries` is marked as a known bug.

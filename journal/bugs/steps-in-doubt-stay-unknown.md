# steps-in-doubt-stay-unknown

**Found by** a review of the design (a model), and shown on real processes by a tester (a model), in 0.5.0. Rank 1.

**How it showed.** The sink was lost during a drain. Of 1,635 steps in doubt, 391 stayed `unknown`, so nothing could pay them.

**Cause.** A zone stored a state past a step that the off-site log lacked, or erased the state with a Retire. No replay could then show that step.

**Fix.** S10. [An operator's Retire](retired-jobs-steps-in-doubt-stay-unknown.md) took a second attempt. See [states and the off-site log](../states-wait-for-the-log.md), which has the options and the cost.

**Test.** `UnshippedStepsTest`, and the simulator's promise `CONFIRMED_HAS_AMOUNTS`, which catches the planted bug `state-stored-past-the-log`.

# promoted-newcomer-never-exits

**Found by** the tester of the fixes to replicas (a model), by reading. A test on simulated disks showed it.

**How it showed.** A newcomer stored its promotion, and stalled before it heard of the commit. It was removed. It never exited, and kept its states.

**Cause.** [One rule](removed-damaged-replica-keeps-states.md) was for replicas that knew themselves to be voters, and the other for those whose disk did not show them as one. This replica was neither.

**Fix.** The second rule no longer looks at memberships. A replica believes a leader that dismisses it if that leader's log goes at least as far as its own.

**Tests.** `StandingTest.aNewcomerThatNeverHeardThatItsPromotionWasCommittedFindsOutItsRemoval`. In the model, `WITHOUT=Overtaken` has a deposed leader dismiss a voter.

**Cost.** None.

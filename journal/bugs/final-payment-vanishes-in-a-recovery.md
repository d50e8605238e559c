# A job's final payment vanishes in a recovery of the sink

**Found by** the reviewer of the design (a model), in the simulator, and then shown on real processes.

**How it showed.** A job paid its final step while the off-site log lagged, and its zone retired it. The sink and the job's worker were then lost. Up to 201 final payments were neither paid nor in doubt, while `status` and `audit` passed.

**Cause.** The sink confirmed a final step that was not shipped. The zone then erased the job's state, so nothing could report or replay that step.

**Fix.** S9 covers final steps: `Screening.onceShipped` answers `NOT_YET` until the step is in the log. Until then the zone hears only of the step before.

**Test.** `UnshippedFactsTest.aFinalPaymentOutlastsTheSinkAndItsWorker`.

**Cost.** A job ends one sync of the storage later, and no job ends by itself while the storage is away. A reply that has a final step waits up to 50 ms for that sync.

**What failed.** Holding back only the final write was not enough. A new worker that replayed an earlier step heard of the final one in that answer, and reported it as in doubt.

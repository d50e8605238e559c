# zone-forgets-a-shown-mark

**Found by** the tester (a model) of the last fix to [K10](K10.md). It is older than that fix, and came with the wait after a cold start.

**How it showed.** A zone that was cut off from the sink had stored its worker's mark. The sink died, came back with its true data just as the worker was lost, died again 2 s later, and was then restored from a backup. It did not halt, and five steps were paid again.

**Cause.** A zone dropped a worker's or a relay's mark once the sink had seen it, since the answer brings one that is as new. But a sink that still awaits the zone answers with no mark. The zone was left with its own older one, and then logged the empty mark over the stored one.

**Fix.** It drops them only for an answer that has a mark.

**Test.** `RestoredSinkTest.andKeepsItThoughASinkThatGivesNoMarkYetHasSeenIt`, in the simulator, broke `LEDGER_ONLY_GROWS` before the fix. The models were not changed.

**Cost.** While a sink awaits a zone, a made-up mark stays, and hides any lower one from another worker or relay. That was [fixed later](made-up-mark-hides-a-real-one.md).

**The tester of the fix** found nothing worse, and that a mark which comes during such a wait [was not stored](awaited-zone-stores-no-mark.md).

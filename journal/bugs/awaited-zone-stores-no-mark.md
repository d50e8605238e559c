# awaited-zone-stores-no-mark

**Found by** the tester (a model) of [zone-forgets-a-shown-mark](zone-forgets-a-shown-mark.md), on real processes. It is what that fix left.

**How it showed.** A worker paid while its zone's replicas were down. The sink died and came back with its true data, and awaited the zone, which waited for a dead worker. The live worker reported its mark, everything lost power 1.6 s later, and the sink was restored from a backup. It did not halt, and 15 to 17 steps were paid again.

**Cause.** A zone stores a worker's mark only when a probe has gone unanswered, since an answer brings one that is as new. A sink that awaits the zone answers with no mark, and that still counted as an answer.

**Fix.** For the marks, only a reply that has one is an answer. That one rule also replaces the earlier fix.

**Test.** `RestoredSinkTest.andStoresOneThatItGetsWhileTheSinkStillAwaitsIt`, in the simulator, broke `LEDGER_ONLY_GROWS` before the fix.

**Cost.** An entry for each new mark of a worker while the sink awaits the zone.

**The tester of the fix** (a model) ran the story again, which now halts, and found nothing more by reading.

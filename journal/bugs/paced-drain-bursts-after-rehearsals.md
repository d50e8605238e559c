# paced-drain-bursts-after-rehearsals

**Found by** the second tester of [rehearsals](drain-fills-an-untried-broken-worker.md) (a model), on real processes, in two runs of two. The fix for [paced-drain-outlives-its-patience](paced-drain-outlives-its-patience.md) caused it.

**How it shows.** A broken worker at the destination was replaced during a drain at 30 moves a minute. Ten jobs then left within a second.

**Cause.** `Drain.dispatch` charges a repeated try no slot, even if it succeeds.

**Fix.** [Canaries](../canaries.md) replace rehearsals, and every try takes a slot.

**Test.** `CanariesTest.aPacedDrainKeepsItsPaceOnceAWorkerIsMended`.

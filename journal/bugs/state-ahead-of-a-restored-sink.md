# A zone stores a state that a restored sink lacks

**Found by** reading the journal.

**How it showed.** In the simulator, a worker gave its zone a state and died before its next inventory. The sink was restored to before that step, and did not halt.

**Cause.** Only inventories carried marks.

**Fix.** A report that has a state also has the worker's marks, and the zone logs them no later than the state.

**Test.** `RestoredSinkTest.andOneWithEachStateThatItStores` fails without the fix.

**Cost.** About 50 bytes for each shard in such a report. Older workers send none, and keep the old risk.

**The tester of the fix.** No tester has tried it yet.

# dead-shard-stops-drains-to-node-workers

**Found by** the tester of clients and connectors (a model).

**How it showed.** With one of two shards down, a drain of the other's jobs to a zone with the Node worker moved nothing, and blamed that zone's workers.

**Cause.** The Node worker said how many shards it missed, and not which. A zone takes that for all of them, and the protocol's page did not say so.

**Fix.** It sends the bits, and the page says what a count alone means.

**Test.** `worker.test.js` reads them in an inventory, and failed before the fix.

**Cost.** None. Nothing else was tried.

**The tester of the fix** (a model) ran its script, and found no fault.

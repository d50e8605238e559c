# An order that timed out stops every protected job

**Found by** the tester of the core (a model).

**How it showed.** With the storage away, `takeover` timed out. The zone's jobs stopped, and stayed stopped after it was back.

**Cause.** Standbys heard of the unshipped absence. Their Takeovers fenced the running epochs, and could not be confirmed.

**Fix.** An absence is hidden until it is shipped, and a shard takes no Takeover while its log fails. See [the design](../replies-wait-for-the-log.md).

**Test.** `UnshippedFactsTest.anOrderThatIsNotShippedStopsNoJob` and `TakeoverTest.aShardTakesNoTakeoverWhileItsOffsiteLogFails`.

**Cost.** A takeover begins one sync later. A Takeover that the shard takes just as the log begins to fail still stops its job until the log is back.

**Why that is open.** The old epoch must be fenced before the new one pays, and the storage can fail between any check and that fence's file. So the standby would have to pay on a Takeover that a recovery can lose. Left to try: ship each Takeover first without fencing, and have a recovery finish those that it finds. `TakeoverTest.aJobPaysOnThoughTheStorageHangs…` shows it.

# `ledger recover` halted a sink that it could not reach

**Found by** the tester of the suspects that a review of the code had listed (a model).

**How it showed.** Only the operator's machine was cut off from the sink. `status` said that jobs could not pay, and offered `ledger recover`. That claimed a log which was still growing, and the healthy sink halted for good.

**Cause.** The command took any failure to reach the shard in 3 s for its death, and the claim raced the shard for the next file up to 1,000 times. `status` did ask the zones, but by two flags that meant something else: one needs every shard to be reachable, and the other stays set for 10 s after any start or stall.

**Fix.** Each zone says how long ago each shard answered it, and `status` and the command go by that one figure (`SiteReport.hears`). The claim is tried once, just after the file that was last when the command began. So a log that has grown since then cannot be claimed, even if no zone can be asked.

**Cost.** A shard that still runs must be stopped, or lose its storage, before it can be recovered. A claim takes up to 3 s longer for each of two questions to the zones, if one of them is down.

**The first fix caused** [a bug beside zones of 0.5.0](recover-halts-a-sink-beside-earlier-zones.md).

**What cannot be told.** An idle shard adds a file only once a minute. If the operator reaches neither it nor any zone, only `--accept-risk` stands in the way.

**Tests.** `ShipperTest.aLogThatStillGrowsIsNotClaimed`, `OutagesTest.aDeadSinkIsToBeRecoveredUnlessAZoneReachesIt` and `SilentShardTest`.

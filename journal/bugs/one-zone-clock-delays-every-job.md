# one-zone-clock-delays-every-job

**Found by** the tester of [the fix for reboots](reboot-pays-an-hour-early.md) (a model), on real processes. No release had it.

**How it showed.** The sink rebooted with right clocks, while one of two zones elected a leader whose wall clock was five minutes slow. Every schedule became 40 s later for good. With two hours the sink stopped, even though one of its own machines had run on.

**Cause.** The time that more than half of two zones have reached is the lower one. And a new leader's wall clock weighed as much as a count.

**Fix.** Half of the zones are enough if they have counted, and only wall clocks say otherwise. A zone's wall clock can only confirm the shard's time or withhold that, and it does not overrule a machine that ran on and agrees with the shard's wall clocks. `status` names the zones that are furthest behind.

**What failed.** Letting one of two counts outvote the other. A seed then paid 1.6 s early, by a count that had jumped. Of two counts the lower stands, so one of two zones that is suspended or lies can still delay steps by the outage.

**Tests.** `LostCountTest.theWallClockOfOneOfTwoZonesDelaysNothing`, and the four that follow it.

**Cost.** If only wall clocks are left and the zones' are over 10 s behind, the shard waits until one side is set or the operator chooses.

**The tester of the fix.** The finder ran its script again, once, and it passed. Nobody else has read the fix.

# one-zone-clock-delays-every-job

**Found by** the tester of [the fix for reboots](reboot-pays-an-hour-early.md) (a model), on real processes. No release had it.

**How it showed.** The sink rebooted with right clocks, while one of two zones elected a leader whose wall clock was five minutes slow. Every schedule became 40 s later for good. With two hours the sink stopped, even though one of its own machines had run on.

**Cause.** The time that more than half of two zones have reached is the lower one. And a new leader's wall clock weighed as much as a count.

**Fix.** Half of the zones are enough if they have counted. A zone's wall clock can only confirm the shard's time or withhold that, and it does not overrule a machine that ran on and agrees with the shard's wall clocks. `status` names the zones that are furthest behind.

**Tests.** `LostCountTest.oneOfTwoZonesDelaysNothingHoweverSlowEitherOfItsClocksIs`, and the three that follow it.

**Cost.** If only wall clocks are left and the zones' are over 10 s behind, the shard waits until one side is set or the operator chooses.

**The tester of the fix.** No tester has tried it yet.

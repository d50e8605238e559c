# one-zone-clock-delays-every-job

**Found by** the tester of [the fix for reboots](reboot-pays-an-hour-early.md) (a model), on real processes. No release had it.

**How it showed.** The sink rebooted with right clocks, while one of two zones elected a leader whose wall clock was five minutes slow. Every schedule became 40 s later for good. With two hours the sink stopped, even though one of its own machines had run on.

**Cause.** The time that more than half of two zones have reached is the lower one. And a new leader's wall clock weighed as much as a count.

**Fix.** A zone's wall clock can only confirm the shard's time or withhold that. More than half of the zones must have reached a time. If exactly half have, and the rest are over 10 s behind, the shard waits, and `status` names the zones that are furthest behind. It goes on with no schedule moved once the wrong clock is set, or the operator chooses.

**What failed.** Three rules broke that tie, and each paid early.

| The later half prevails | What it paid early |
| --- | --- |
| Always | 1.6 s in a seed, by a count that had jumped |
| If it has counted, and the rest have only wall clocks | Any amount, if one zone of two echoed a sink that had booted ahead |
| Also against a count, if it agrees with the shard's clocks | Up to an hour, in the same way |

No rule can break it. Right clocks beside a zone that is behind read exactly as fast clocks do beside a zone that echoes them.

**Tests.** `LostCountTest.aWrongWallClockInOneOfTwoZonesMovesNoSchedule`, and the eight that follow it. `recount.cc` breaks without `MostZones`, `WaitsOnTie` or `WallConfirms`.

**Cost.** With two zones, one that is wrong or lies can keep a shard waiting after most of its machines reboot, until the operator runs `clocks accept`. With three zones it cannot.

**The tester of the fix.** The finder ran its script after the first fix, and it passed. A tester (a model) later read the code at 96f75302, but ran only reboots with right clocks. Both saw the earlier rules.

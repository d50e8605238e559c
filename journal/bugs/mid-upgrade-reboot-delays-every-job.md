# mid-upgrade-reboot-delays-every-job

**Found by** the tester of [the fix that caused it](unconfirmed-time-pays-early.md) (a model), on real processes.

**How it showed.** Two machines of an unfinalized shard lost power for 20 s, while its only zone had an election. No clock was wrong, yet every schedule became 25 s later for good. A finalized shard was on time.

**Cause.** Before format 6, a new leader of the shard has not measured the zone's wall clock, and the zone's new leader has no count. So no zone can tell the time, and the shard leaves the outage out.

**Why it stays.** It looks the same if the two machines had been stopped for that long while the third was down. Believing the third would then pay early.

**Test.** `LostCountTest.beforeFormat6ARebootOfTwoMachines…` is expected to fail. Its step is 22 s late.

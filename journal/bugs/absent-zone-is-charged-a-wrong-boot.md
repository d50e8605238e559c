# absent-zone-is-charged-a-wrong-boot

**Found by** the tester of [the fix that caused it](unconfirmed-time-pays-early.md) (a model), on real processes.

**How it showed.** One zone of two was down while the sink booted 30 s fast, and came back at its next reboot. Every clock was then right, but the shard paid nothing, blamed that zone's wall clock, and asked for `clocks accept --overdue`.

**Cause.** The shard notes those 30 s as [time that each zone has yet to be told of](untold-zones-confirm-lost-time.md). A zone that is down never clears that, so it is taken off that zone's right clock, and the two zones disagree. At first it was also charged twice.

**Why it stays.** The double charge is fixed. The rest looks the same as a run in which the other zone understated the first outage, and now echoes clocks that have booted ahead. Going on would then pay early.

**Test.** `LostCountTest.aZoneThatMissedABoot…` covers the double charge. `suchAZoneDoesNotHoldUp…` is expected to fail.

# A slow clock hid a restored zone's departures

**Found by** the tester of the operator's tools (a model).

**How it showed.** A zone was restored on machines whose clocks were ten minutes behind, as after resuming a snapshot, and was recovered. `lineage departures` then said that nothing had left in a period with five forgotten moves, and `audit` failed for good.

**Cause.** Auditors take a zone's word for all that is dated after its recovery, and the zone dated that by its own clock.

**Fix** (format 8). The recovery is dated by the latest of the zone's clock, the sink's date, and [the zone's latest record at the sink](rebuild-voids-records-of-a-fast-clock.md). That also covers a clock that was fast before the restore.

**Cost.** After such a fast clock the recovery's date is in the future. Until then, questions about the zone exit with 3, and `audit` takes a record that the zone loses for one that the restore lost.

**Tests.** `RecoveredZoneTest.aSlowClockDoesNotBackdateItsRecovery`, and the test of that other bug.

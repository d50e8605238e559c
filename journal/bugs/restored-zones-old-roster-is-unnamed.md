# restored-zones-old-roster-is-unnamed

**Found by** the tester of operators' procedures (a model), on 0.3.1.

**How it showed.** A zone was restored to before a rotation. Moves to it never ended, and `status` did not say why.

**Cause.** Nothing compared the zone's roster with the one that other sites know.

**Fix.** `zone_restored` now says that the zone's keys are retired, if any replica that `status` asked knows a newer roster.

**Test.** `HealthTest.aRestoredZoneIsSaidToHaveRetiredKeys…`.

**Cost.** None.

No tester has tried it yet.

**That message and its test are gone,** since [a restored zone signs nothing](../silent-zones.md), whatever its keys. `status` always says that sealed jobs wait.

# restored-zone-reuses-a-notes-version

**Found by** the tester of recoveries (a model), on real processes. No release had it.

**How it showed.** A zone was restored to before its first standby note. `custody standby clear` then succeeded, but the sink kept the forgotten note, and would have judged a takeover by that. `standby set` uses the same code.

**Cause.** A zone with no note did not report the sink's version. So the command signed version 1 again, and took the sink's version 1 for its own. `status` did not warn of the forgotten note either.

**Fix.** A zone reports its protection if it or any shard has a note.

**Test.** `RecoveredZoneIT` compares the sink's note with the zone's, and failed before the fix.

# recovered-sink-reuses-an-absences-number

**Found by** a seed of the simulator. No release had it.

**How it showed.** A write-off never became final, since one zone's Takeover was never judged.

**Cause.** That Takeover cited an absence which was lost with the sink. The recovered sink gave the same number to another zone's absence, which was permanent. The sink refuses a Takeover for good only once its absence is over, so it answered `BEHIND` for ever. By reading, a zone could also have skipped the lookup of its jobs after an absence, since it remembers the highest number that it has dealt with.

**Fix.** The high bits of an absence's number count the shard's recoveries, as those of a mark do.

**Test.** `RecoveredSinkTest.aTakeoverThatCitesALostAbsenceIsRefusedDuringTheNextOne` failed before the fix.

# copies-in-an-absent-zone-still-count

**Found by** a takeover on real processes, with three zones that each named the other two. No release had it.

**How it showed.** z01 was destroyed and taken over. `status` then said that copies protected 2,901 of 2,901 jobs. But 594 of z02's jobs had their only copy in z01. No copy was made in z03 until z01 was written off or taken out of the note, so losing z02 meanwhile left such jobs behind: 491 in a second run.

**Cause.** A copy in a silent standby still counts, so that a short cut does not send every state again. The holder treated an absent standby as one that was only silent.

**Fix.** A copy does not count while any shard says that its zone is absent. The holder withdraws it and makes another, as it does when a note changes.

**Cost.** If the absent zone was a job's only standby and comes back whole, the state is sent again. The other choice was to keep counting the copy until another standby had one. That saves the traffic, but calls a job protected by a zone that may no longer exist.

**Tests.** `TakeoverTest.copiesInAnAbsentZoneAreMadeAgainSoASecondLossStrandsNothing` and `aJobWhoseOnlyStandbyIsAbsentIsUnprotectedUntilThatIsBack`. Both failed before the fix.

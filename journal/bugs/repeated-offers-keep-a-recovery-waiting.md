# Repeated offers kept a zone's recovery waiting

**Found by** seed 902802. No release had it, and no payment was doubled, lost or early.

**How it showed.** A recovered sink and a restored zone had [both lost a record](branch-after-a-lost-record-never-ends.md), and another zone had been excused from the sink's recovery. `zone recover` never ended.

**Cause.** The excused zone offers its refused records again every 5 s. It told the sink "you have refused them all" only between those rounds. During each, the sink said that more might come, which restarted the 15 s that a recovery waits before it gives a branch up.
Short rounds usually fell between two looks, so few seeds met it. A real zone's rounds are longer.

**Fix.** The zone reports what its last finished round showed, also while it repeats that round. The sink already ignores that report once it has taken another record.

**Test.** `RecoveredSinkTest.soItDoesIfTheZoneWasExcusedAndItsOffersAreSlow`.

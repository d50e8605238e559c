# operators-blip-hands-sink-to-unreachable-replica

**Found by** the tester of [the fix that caused it](leader-cut-from-workers-keeps-leading.md) (a model). It was never released. A zone's workers reached only the sink's leader. One operator lost that leader for 5 s, it handed over, and the zone paid nothing from then on.

**Cause.** That fix had counted operators as a party, of the same weight as a zone's workers. The old leader was then remembered as missing one party, and so was no better than its heir.

**Fix.** Operators have no bearing on who leads, as in 0.3.0. They may be anywhere, and their links say little about a site's.

**Test.** `HearingTest.anOperatorHasNoBearingOnWhoLeads` failed before the fix. In the script the leader stays.

**Later.** With another zone's workers in the operator's place, the old leader now [notices the heal](healed-cuts-block-handover.md), and so can take the lead back.

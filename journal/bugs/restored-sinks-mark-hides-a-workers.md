# A restored sink's mark hides a worker's

**Found by** the tester of [K10](K10.md)'s fix (a model). A restored shard took one record from a zone that it still awaited, and gave it a mark as high as the lost one. The zone then ignored its worker's mark, and replaced it at the worker too. The shard never halted, and a step was paid again.

**Cause.** Marks are compared by position alone. The model has a mark as "newer" or not, so it could not show one displacing another.

**Fix.** A shard gives no mark to a zone, or its workers, for as long as it would not pay them.

**Test.** `WitnessesTest.anAwaitedZoneGetsNoMarkThatCouldHideItsWorkers`.

**Cost.** Records that are taken during that wait are covered by a mark only once it ends.

**The model** now gives marks positions, and fails without this rule (`WITHOUT=NoEarlyMark`). It found the same hole one step away: a relay that had answered got a mark for a zone that had not, and passed it on, where it replaced an earlier relay's (`WITHOUT=NoRelayedMark`, `WitnessesTest.norDoesItsRelay…`).

**Later testers** (models) found that the cost above was [a bug](waiting-sink-confirms-without-marks.md). Marks are now withheld only from a zone that has not answered, and so are confirmations.

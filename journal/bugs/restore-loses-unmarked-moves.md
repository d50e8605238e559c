# A restore loses moves that no mark covered

**Found by** the tester of the core (a model). It is [the same bug](waiting-sink-confirms-without-marks.md), with a dead zone in place of a dead database.

**Test.** `RestoredSinkTest.whatItConfirmsWhileItAwaitsAnotherZoneHasAMark`.

# restored-sink-spoils-the-true-data

**Found by** the tester of promises (a model).

**How it showed.** A restored sink halted before it had paid anything. Its true data was put back, and halted too, which ends the federation.

**Cause.** The first 10 s held back only payments. A zone that had answered got a Reassign confirmed, with a mark that the true data lacked.

**Fix.** [One gate](../cold-start-gate.md). Until it opens, the shard takes no record and gives no mark to anyone, its database and its off-site log included.

**Tests.** `RestoredSinkTest.aRestoredSinkThatOneZoneReachesFirstDoesNotSpoilTheTrueData`, and `GateTest.nobodyGetsAMarkUntilEveryoneHasAnswered` and `norDoesTheDatabase`. Random seeds put the true data back after each restore, and it must not halt. `coldsink.cc` breaks `NoFalseHalt` without the rule.

# A zone loses a mark with its leader

**Found by** a tester (a model), who once saw a restored sink go on after its zones and workers had been killed within a second of the backup. The fixer of the sink (a model) reproduced it in the simulator, where a step was paid again. Rank 1.

**Cause.** The manual counts every mark that a zone has got, but a leader kept some in its memory alone.

| Mark | Was logged | Now |
| --- | --- | --- |
| A probe's | Once a second, and then it waited another second for an entry to ride in. One that came too soon was logged with the next reply, so never if the sink had stopped | At once |
| A worker's | With an inventory that came once the sink had been silent for 1.5 s, so never if the worker was dead by then | At the first probe that follows an unanswered one, whether or not the worker lives |

So it did not take a quick kill. A sink that stopped just after a payment, a dead worker, and an election in the zone at any time before the restore were enough.

**Tests.** `RestoredSinkTest.aZoneStoresAMarkAsItGetsIt` and `andADeadWorkersLastOneIfTheSinkStoppedJustAfterGivingIt`. Both paid a step again before the fix.

**Cost.** While a shard decides anything, each zone logs two more entries a second for it, where an idle one logged one at most. `RunsTest.aLoneMoveCostsThreeEntriesAndFourMessages` counted every entry as a move's, and now first takes off one for each probe.

**What remains.** Only the sink and the worker know of a payment until the next probe, half a second later at most, and its commit in the zone. If the sink stops first, it takes the worker's next inventory and an unanswered probe, about a second. When the worker and the zone's leader both die in that time, and no database or other zone has a mark, no survivor has one. Shorter periods would narrow that and not close it: the sink pays before anyone hears of it. A note made before the payment could not tell a restore from a crash just ahead of it, and would halt a sound sink.

That now needs `offsite=none`. With a log, which is [the default](default-sink-pays-twice-after-restore.md), no reader has had such a payment. A state that the worker hands to its zone [brings a mark](state-ahead-of-a-restored-sink.md).

# unconfirmed-time-pays-early

**Found by** the fixer of the clocks (a model), by reading and with the model `recount.cc`. It was shown in unit tests, and not on real processes.

**How it showed.** After a shard had [lost count](../lost-count.md), it could settle on a time that nothing had rightly confirmed.

| Cause | Early in its test | Fix |
| --- | --- | --- |
| A zone's wall clock counted, though the shard had never compared it with its count. A blackout then set the shard's slow clocks right | 50 minutes | Such a zone cannot tell the time, like one of 0.4.0 |
| A machine that had run on needed no consent from a zone without a count. But the others had been stopped while it was down | 10 minutes | It needs the same consent as the wall clocks |
| A zone's wall clock set a time between that machine's count and the shard's wall clocks | 5 minutes | It confirms only the earlier of the two |
| The shard went on from a time behind its zones', and rebooted again before it had told them | 10 minutes | It notes the difference as [untold](untold-zones-confirm-lost-time.md) |

**Tests.** In `LostCountTest`: `norIfTheShardHasNeverMeasured…`, `aMachineThatRanOnBesideOldZones…` and the five that follow it. The model breaks without `Measured`, `DoubtsSurvivor` or `UntoldOutage`.

**Cost.** If no zone can tell the time, a reboot of most machines now delays every schedule by the outage, as a reboot of all did. That includes a blackout of every site before the shard has format 6. If most zones have only wrong wall clocks, the shard waits although one machine ran on.

**The tester of the fix.** No tester has tried it yet.

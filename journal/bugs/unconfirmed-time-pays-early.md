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

**The tester of the fix.** It (a model) showed two of its costs on real processes. Both stay, since each has a run that looks the same and would pay early.

| Its name | What happens | The run that looks the same |
| --- | --- | --- |
| mid-upgrade-reboot-delays-every-job | Two machines of an unfinalized shard reboot, and its zone has an election. Every schedule is 25 s later | The two had been stopped for that long while the third was down |
| absent-zone-is-charged-a-wrong-boot | One zone of two is down while the sink boots 30 s ahead, and returns only in the next reboot. The shard waits for the operator | The first zone had understated the first outage, and now echoes clocks that have booted ahead |

In the second, the absent zone was doubted by twice those 30 s. That part is fixed (`LostCountTest.aZoneThatMissedABoot…`).

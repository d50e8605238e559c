# The testers' last fixes, under test

A model that had not written these fixes tried them on real processes, on one busy machine, with three replicas in each site. It found no wrong answer. Each row is one run unless it says otherwise.

## A frozen leader beside a restored majority

The [bug](../bugs/frozen-leader-serves-a-restored-majority.md) does show on real processes. Stop the leader with SIGSTOP, and reset every connection to its port, so that no message of the later term waits in its sockets. Let the other two pay, restore them, and wake the leader.

| Tried | Result |
| --- | --- |
| A build from before the fix | The old leader led on. It answered all 110 calls of `ListPayments` while it had 14 of 148 payments |
| With the fix, twice | There was an election, and every list was refused. The zone then halted the shard, which had paid nothing again. The true data, put back once, paid |
| With the fix and an off-site log | The log halted the shard, which had paid nothing again |
| With the fix and no log, when the zone was killed just after the first lost payments | The shard started cold and waited for the zone. It then resumed, and **paid the lost steps again** |

The last row fits a limit that the manual states: a zone stores its workers' marks only within about a second. The shard halted when the zone ran for 5 s longer, and when the same short run had a log.
No run aimed at the race that the barrier in `SinkLeader.onClock` closes. The runs show only that the barrier stalls nothing.

### Did anything that survived know?

Four later runs on real processes read the zone's stored mark before the restored sink started. Each had one zone and no off-site log.

| The zone was killed | Its worker | Mark at the backup, and stored | The restored shard |
| --- | --- | --- | --- |
| At the first lost payment, twice | Killed too | 8 and 8; 25 and 25 | Served |
| At the first lost payment | Ran on | 48 and 48 | Halted, by the worker's mark |
| 1 s later | Killed too | 67 and 106 | Halted, by the zone's mark |

So the shard served only when nothing that survived knew. `RestoredSinkTest.aPaymentLeavesNoTraceIfItsWorkerAndEveryZoneDieBeforeTheirNextProbe` shows that every zone's rows are then the same, byte for byte, as if nothing had been paid. The two tests after it show the other rows.
To close that gap, a worker would have to store each payment in its zone first. The off-site log closes it at less cost. The manual now says that the gap lasts for as long as every zone is away, and that readers are not asked.

## Restarts under traffic

Twenty jobs paid twice a second. A reader followed `ListPayments`, and got 3,327 payments with no gap and no repeated step.

| Tried | Result |
| --- | --- |
| Four restarts of the sink's followers, one at a time, with a zone down | No election, and no cold start |
| A rolling restart by `/readyz`, with a zone down | One new term, and no cold start |
| Two followers at once, at the sink and at a zone | One new term. The sink refused the reader once, and paid on |
| The same while the leader was frozen | Two new terms, and the site was ready within 8 s |
| All three killed, and two vouched for | They elected and paid. The third came back with no election |

## A zone on its true disks

| After the backup | Back on the true disks |
| --- | --- |
| Jobs were created | Sound |
| A job also moved away | Sound |
| The same, and while the zone was restored its peer was asked for a move to it and changed its leader | Still restored, since the peer had seen a checkpoint of the restored zone |
| The same, with a new worker | Still restored, with five disputed jobs. The runbook warns of this |

The third row shows a gap in the runbook's list of what a restored zone signs. The zone gives its worker a job that has since moved away, and the sink fences that worker. The zone then signs a Reassign, within seconds and with no worker restarted.
So [the fix](../bugs/true-disks-count-as-restored.md) is sure to help only a zone that has sent no job away and started no worker since the backup. The reader saw no step twice.

## The off-site log

An idle shard reported that its log was gone, and recovered when it was back. A rolling restart that left `offsite=none` on one replica kept the log, and the reader went on.
The fixes for the archive's mount point and for a restored copy's elections were not tried again.

## A leader that is cut from its workers

`leader-cut-from-workers-keeps-leading` had [failed once under load](scripts.md#runs-that-failed-under-load). It passed on this build and on 0.3.1, each once on four cores and once on one core beside two busy loops. So that failure was not reproduced, and its cause is still unproved.

# K10: a restored sink pays a step again

**Found by** the project's own records, which [described the window](../marks.md#narrowing-the-window) and left it open. A shard that is restored from a backup halted only once someone showed it a newer mark. A worker with no such mark could get through first.

**Reproduced** in the simulator, in two ways. A zone is cut off from the sink, its worker pays and dies, and the new worker pays those steps again. Or a job leaves through a relay, and its old worker, which was paused, pays in the epoch that the restore has opened again.

**Cause.** The shard paid before it had asked anyone, and a zone knew only the marks that it had from the shard itself.

## Fix

After a cold start, a shard pays nothing until its witnesses have spoken. [The manual](../../docs/restored-sink.md) has the rule, and `lab/models/witnesses.cc` breaks without any one of its twelve parts.

| Question | Chosen | Turned down |
| --- | --- | --- |
| What is a cold start? | Fewer than a majority of the replicas' processes are named in the shard's log. A majority that has run throughout has every committed entry | Every election, which would add a second to each failover. One surviving process, which may have been cut off since before the backup |
| For whom does a job wait? | For its own zone and the database without limit, and for other zones for 10 s | For every zone, so that one dead zone stops all payments. For all with a limit, after which a zone that was merely slow is paid twice |
| What does a zone show? | Its own mark, and as hearsay the newest of its workers and of its relays. Hearsay can halt the shard only if its tag is good, and is otherwise dropped | Taking those as its own, which lets one confused worker shut the zone out |
| When? | After the shard has asked, it has heard from each worker, and it has brought its unconfirmed records | With its first probe, which a new leader sends before it has heard any worker |

The model's first draft promised that a zone never holds a newer mark when a step is paid again. It broke at once: a worker that the zone had given up can come back after the zone has answered. So hearsay goes with every probe, not only with the answer.

The sink had no format gate. Its first note is one: a leader logs it only once every replica's clock has answered with a process id, which 0.3.0 does not send.

**A backup from before the upgrade** has no key, so real marks look forged. It still does not halt, since then any caller could halt any sink. But a zone with such a mark is refused, so it never answers, and none of its workers is paid, whether or not they have a mark.

At first a waiting shard refused every write, and the outside check failed it for not rejecting stale ones. It now refuses only a request that could pay. Holding such a request instead would make its worker take the shard for dead.

## What remains

A step is paid again if no evidence of it survives with its zone, that zone's workers or the database, and no other zone with a newer mark answers in 10 s. In the first part the survivors are in the very state that they would be in had the step never been paid, so no rule can pay in one case and not in the other. The second is the price of paying at all while a zone is dead.
The first includes a payment whose worker and zone's leader die before the zone [has stored its mark](zone-loses-a-mark-with-its-leader.md), which takes up to a second or so.
If a zone is restored along with the sink, its own evidence is gone too. By a tester's reading, a job that it had sent to a zone which is now silent would pay again after the 10 s. Only waiting for every zone without limit would stop that. Since 0.4.0 a shard does so, or else compares itself with its off-site log, and `RestoredZoneTest.aZoneThatIsRestoredAlongWithTheSinkPaysNoStepAgain` plays that story both ways.
A snapshot of running machines brings back the processes too, and so is taken for no restart. It halts at the first newer mark, as before.

**Tests.** `RestoredSinkTest.aNewWorkerWaitsForItsZoneWhichHasTheMarkOfTheDeadOne`, `aPausedWorkerCannotPayInAnEpochThatEndedThroughARelay` and `afterAColdStartADeadZone…`, and `WitnessesTest`. The simulator's random runs now make every other killed leader of the sink a cold start.

**Cost.** After a cold start, payments resume about a second later, or 10 s later if a zone is silent. That zone's jobs do not pay until its replicas reach the sink, though its workers can. Nothing pays until the database answers.

`ShardsIT` had a dead zone's worker pay after a cold start, which this rule forbids. It now lets the shard hear that zone once before it is lost.

**The tester of the fix** (a model) found [a hole](restored-sinks-mark-hides-a-workers.md) and [a needless wait](last-rolling-upgrade-is-a-cold-start.md).

Later ones found [unmarked confirmations](waiting-sink-confirms-without-marks.md), [a database that was not awaited](restored-sink-skips-a-later-database.md), [a zone that could not answer](unsigned-record-stops-zone-after-cold-start.md) and [a drain into an awaited zone](drain-sends-jobs-to-awaited-zone.md). The model found that [a move escaped the wait](restored-sink-repays-a-drained-job.md), and a tester that [a create did](restored-sink-creates-a-paid-job-again.md).

The model takes a worker's report to be no older than the restart. One that spends longer on its link than the whole restore takes, while the zone keeps the worker, would lack the newest mark, and [no longer counts](stale-worker-report-answers-the-check.md).

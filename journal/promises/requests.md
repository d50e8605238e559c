# Promises about calls, drains and rules

Each row has two statements that disagreed. Tests are the simulator's unless they end in `IT` or are `MoverTest`.

| The two statements | What holds now | Test or proof |
| --- | --- | --- |
| A stalled move is admitted or returned, or it may give up or be refused | Both. The promise is about a job that runs nowhere, which is a sealed one, and that is always admitted or returned. A move that gives up, is refused, or waits for a sink that is behind or has 16 of the job's records to confirm, has stopped nothing | `CutLinksTest.aJobKeepsPayingAtHome…`, `aMoveGivesUpUnsealed…`, `aChainStopsGrowing…`; `BusyPeersTest.noJobIsStoppedWhileTheSinkIsBehind…`. Sealing such a job instead would stop its payments for a move that cannot be done yet |
| 50,000 transfers can be in flight in a cut, or only 20,000 on a link | Both. By default 50,000 moves wait out a cut with their jobs paying, and one more is told to try again. The limit is a setting, and nothing's safety rests on it | `OverloadTest.asManyMovesWaitingForACutLinkAreNoFlood`, with 21,000. The drill `timeout-race` lifts the limit, and seals every job into the cut |
| Nothing enters a zone against its policy, or a state that was sent before a new rule reaches its leader | No job is admitted, and no such state is logged or stored. That it arrives cannot be prevented | Bytes that have left cannot be called back. A rule would have to wait for every other zone's word, so one cut would block it. `PolicyTest.aStateSentBeforeTheRuleWasHeard…` |
| Each zone's policy binds, or an operator may introduce a zone and send jobs there | The policy binds: `leave` sees `to`, and judges moves to a new zone like any other. The same operator may change that rule, so a second approver would be a new feature | `Routing.obstacle` makes no exception for a zone |
| `stay` says which jobs may be kept and a rule that fails refuses, or such a rule never evicts | A rule that fails lets no job in or out, and moves none. The job is named, and the command exits with 1. 0.2.0 did evict such a job, but 0.3.0 promises never to, so one of the two must give. An eviction cannot be taken back, and a mistyped label would empty a zone. A job that stays is never silent: `status` counts it until it leaves or the rule is mended | `PolicyTest.aJobOnWhichTheRuleFailsIsNamedApartAndStays`. `zone.proto` now says so |
| Every call is safe to repeat, or a repeat on a live stream can move a job that was refused | The stronger. A copy joins an open move or hears its logged outcome, on any stream. The warning is gone | `RepeatsTest.aRefusedMoveNeverSeals…`, `OverloadTest.everyCopyOfAMoveIsAnswered…`, `JoiningZoneTest` |
| Every request hears an outcome, or a full store gives none | The stronger, by a [fix](../bugs/K4.md). A full store now only slows refusals | `RepeatsTest.butItGoesOnGivingOutcomes…` |
| A create that fails leaves its id free, or an unanswered one holds it without limit | A refused one frees it. An unanswered one holds it until it is repeated, and a rival is told where | No timeout can free it, since the sink cannot tell a zone that forgot from one that logged the Create and is cut off, and two zones would then create one id. `RefusedCreateTest` |
| Every repeat hears its first outcome, or only one to the same zone with the same epoch, destination and reason | Both. A request that differs in those is another request, and must not hear an old success. The Java client finds the zone and epoch itself. A zone that is asked about an epoch that it never held speaks only for itself | `RepeatsTest.aMoveWithAnOldIdAndAnotherReason…`, `MoverTest`. To answer for another zone it would have to ask them all, which is what the client does |
| Only a job that no zone can run goes where it cannot run, or any job goes to a zone with too many kinds to list | The stronger, by a [fix](../bugs/many-kinds-take-any-job.md) | `WorkerPoolTest.noJobIsStoppedForAZoneThatLacksItsKind` |
| The same, or a move to a zone with no worker waits only if its sender can run the job | The stronger: it waits if any zone can. The changelog is mended | `Destinations.isRun`; `WorkerPoolTest.aMoveWaitsUnsealedForAZoneWhoseWorkerIsAway` shows only the sender's case |
| A second plan for the same jobs is refused, or only one with the same `labels` and `unless` | The stronger, by a [fix](../bugs/overlapping-and-cancelled-drains.md): one shared job is enough. An eviction may run beside a drain | `DrainEndsTest`, `DrainTest.aDrainAndAnEvictionThatOverlap…` |
| A drain ends only once each job has left or been named, or a cancelled one may have sealed jobs | The stronger, by the same fix. A cancelled drain names each job that it has not moved, sealed ones too | `DrainEndsTest`, `OperatingMovesTest.cancellingADrainAsksForItsSealedJobsBack` |
| The Java client waits 60 s, or a move waits 120 s | The client asks the zone to give up after three quarters of its own time, so it hears `GAVE_UP`. The manual now says so | `MoverTest.aZoneIsToldToGiveUpBeforeTheClientStopsListening` |
| `job list` shows each job once, or is incomplete while a shard is silent | It lists what the zones have, names the shard, and exits with 3 | Zones' pages are read at different times, so only the sink can show that no moving job was missed. `ShardsIT.aDeadShardAffectsOnlyItsOwnJobsAndIsNamed` |

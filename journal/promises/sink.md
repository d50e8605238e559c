# Promises about the sink

Where the manual promised less than the brief, or two pages disagreed.

| The two statements | What holds now | Test or proof |
| --- | --- | --- |
| No payment goes out twice, or a restored sink pays a step again until it is shown a newer mark | It [asks first](../bugs/K10.md). A step is paid again only if its zone, that zone's workers and the database have no sign of it, and no other zone shows one in 10 s | `witnesses.cc`, `RestoredSinkTest`. With no sign left, the survivors are as they would be had it never been paid. Waiting for every zone would let one dead zone stop all payments |
| The ledger never goes backwards unnoticed, or it can pay before anyone shows a mark | The same, and [whatever it confirms has a mark](../bugs/waiting-sink-confirms-without-marks.md). A snapshot of running machines is still noticed only at the first newer mark | `RestoredSinkTest.itConfirmsNothingToAZoneThatItAwaits`. Such a snapshot is, from inside, a pause. Only asking every witness before each payment would tell |
| No step is early, or it is if most clocks are ahead, if 0.2.0 stored no delay, or if its worker sends no hash. And steps may wait while clocks disagree | Setting clocks makes no step early unless every machine of the sink reboots meanwhile. Workers with no hash are refused. The unstored delay and the wait remain | `LeapsTest`, `DueTimesTest`. [Why the two cases cannot be closed](../bugs/K13.md). Two clocks that disagree cannot say which is right, and late is the safe side |
| While a majority of clocks agrees no step is early and no clock decides safety, or a majority that is ahead pays early | The first, by elapsed time, with that one exception. No clock bears on whether a step is paid once | `LeapsTest.clocksThatJumpAheadAndBackChangeNoStepsTime`, `calendar.cc` |
| A confused worker gets no step paid early, or one that sends no hash decides when its jobs pay | The first. [It is refused](../bugs/K11.md) | `DueTimesTest.aWorkerThatSendsNoHash…`, `PlainGrpcIT` |
| A replay is compared with the ledger, or only by its effects where a hash is missing | Every write must have a hash. A step that 0.2.0 paid is still compared by its effects alone | `StepsTest`. 0.2.0 stored no hash of that state, so there is nothing to compare. The next step's hash binds every later replay |
| The first step is due when the job is created, or when the sink takes that step | [When the sink takes the Create](../bugs/schedule-starts-at-first-payment.md), even in a dispute among its clocks, unless it can trust none of them | `ScheduleTest` |
| Nothing is lost, or a halted sink with no old data needs a new federation, the archive is the only copy, and an upgrade needs a stop and has no way back | All three stay, and none loses a confirmed payment while a minority fails. From 0.3.0 the sink upgrades a process at a time | A majority's data is gone in the first, so going on would repeat steps (`RestoredSinkIT` follows the runbook to its end). Archiving is asked for, and frees only what every replica has read back (`ArchiveTest`). A way back would be a feature |
| Builds of one release replace each other under traffic, or development builds of 0.3.0 with protocol 1 must restart together | The first, for released builds. The second is of builds that were never released, and their data opens | `LeapsTest.nothingNewIsLoggedWhileAReplicaRunsTheOldBuild`, `WitnessesTest.theElectionAfterTheLastOldReplicaStopsIsNotCold` |
| Moves and payments go on, or all depend on the sink, a dead shard stalls drains, a missing archive file stalls replays, and a job with no room waits | They stay. Each is a wait that `status` names, and ends when its cause does | The brief has one sink check every epoch, so nothing can pay or be fenced without it. A replay that went on uncompared could pay from a wrong state (`ArchiveTest`). A job cannot run in memory that no worker has |
| `CustodyWarning` is for problems that leave jobs paying, or it has two under which they wait | The first. Those two now page | `HealthTest.anUnreadableArchiveAndClocksThatDisagreePage…` |
| PostgreSQL's faults stop no payment, or an upgraded sink pays nothing until it has copied its database | They stop none, except in that copy and after a cold start. Both waits prevent a double payment, and the second has [ways out](../../docs/runbook.md#the-sink-is-waiting) | Under 0.2.0 the database *was* the ledger (`OldDatabaseTest`). After a restore it may be the only witness (`PostgresFaultTest.soDoesOneFromBefore…`, `afterAColdStart…`) |

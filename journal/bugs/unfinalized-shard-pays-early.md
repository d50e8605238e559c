# unfinalized-shard-pays-early

**Found by** seeds of formats 4 and 5, once they had the faults of many clocks. About one in 25 paid a step up to 2.3 s early.

**Cause.** The rules for slewing, suspensions, clones and untold zones each keep a field in the shard's note. Those fields need format 6, so the rules waited for it too.

**Fix.** A leader follows those rules in every format, and leaves the new fields out of what it logs. It puts each 100 ms of slewing into the clock's origin, which every format has. Clones whose origins it cannot tell apart get the lowest. A zone's wall clock that it has not measured [confirms nothing](unconfirmed-time-pays-early.md).

**Slewing with no leader.** That fix left a new leader with no baseline, so it counted what NTP had added while no leader read the clocks. Steps were 4 s early after a stop of 48 s. A leader now logs the kernels' adjustments in every format. Releases back to 0.3.1 store the field without reading it. If one of them leads, the field goes stale, which can only take slewing out of the count or start a recount. A file beside each replica's data would also do, but needs a second store and a new field in each reading.

**Tests.** `WrongClocksTest.noFormatLetsSlewingAddUp…`, `beforeFormat6TheyShare…` and `norBeforeThat`, `LostCountTest.norBeforeFormat6`, and `ScheduleTest.slewingWhileAnUnfinalizedShardIsDown…`. `OldFormatSimulationTest` has the faults of many clocks, and excuses no slewing.

**Cost.** While NTP slews at its fastest, each replica costs a small entry a second. Before format 6, a restart of most clones can delay schedules by as much as their clocks differ.

**The tester of the fix.** It (a model) found [restart-takes-a-stale-origin](restart-takes-a-stale-origin.md).

# unfinalized-shard-pays-early

**Found by** seeds of formats 4 and 5, once they had the faults of many clocks. About one in 25 paid a step up to 2.3 s early.

**Cause.** The rules for slewing, suspensions, clones and untold zones each keep a field in the shard's note. Those fields need format 6, so the rules waited for it too.

**Fix.** A leader follows those rules in every format, and leaves the new fields out of what it logs. It puts each 100 ms of slewing into the clock's origin, which every format has. Clones whose origins it cannot tell apart get the lowest. A zone's wall clock that it has not measured [confirms nothing](unconfirmed-time-pays-early.md).

**What remains.** A new leader lacks what the last one had only in memory.

- It counts what NTP added while no leader read the clocks. That is at most a twelfth of that time under chrony, so a second takes 12 s without a leader. Take two runs in which every process of the sink and its zones restarts. In one, NTP added 3 s before the origins were logged, and the stop lasts 39 s. In the other it adds them during a stop of 36 s. The logs and every clock then read the same, and a step is due in the first only.
- It does not know which zones have yet to hear that the count fell behind. If it also loses count before most have heard, they confirm the lost time. Their clocks then read as after a longer outage.

Format 5 has no place for either fact. Assuming the worst would delay every schedule by a twelfth of the time since the last note at each election, which is up to 5 s, and by the whole outage at each reboot. We turned that down, since every upgrade has elections.

**Tests.** `WrongClocksTest.noFormatLetsSlewingAddUp…` and `beforeFormat6TheyShare…`. `norBeforeThat` is the expected failure for the first remainder. `LostCountTest.norBeforeFormat6` is that for the second, where a slew of 8 s back and a reboot make a step 8 s early. `OldFormatSimulationTest` now has the faults of many clocks, and excuses an early step only by what NTP adds while no leader reads them.

**Cost.** While NTP slews at its fastest, each replica costs a small entry a second. Before format 6, a restart of most clones can delay schedules by as much as their clocks differ.

**The tester of the fix.** It (a model) found [restart-takes-a-stale-origin](restart-takes-a-stale-origin.md).

# Clocks that are set back make a replayed or moved job oversleep

**Found by** the tester of the [clocks' fixes](mended-clocks-pay-early.md) (a model). The clocks were an hour ahead for 20 s, and were set right. A job whose worker then restarted slept for an hour, and one that was moved for 10 minutes.

**Cause.** A repeat was given its wait from the due time in its payment, and a Start from the one that the zone had stored. Both are in the calendar of that time.

**Fix, for the replay.** The wait after a job's last step comes from the job's present due time. `WrongClocksTest.aReplayAfterClocksAreSetBackWaitsOnlyForItsStep` shows it.

**Fix, for the move.** A job that starts from a stored state replays nothing, and sleeps by the zone's due time. The shard now notes the most that its calendar has leapt, and gives zones a time that is ahead by as much as it has since been set back. So a wait can only be too short, and the first write then hears the right one. `ScheduleTest.aJobThatMovesJustAfterTheClocksAreSetBackPaysOnTime` failed before.

**Cost.** Once the clocks have been set back, a job that starts within that long of its next step makes one early write, for ever after.

**Since 0.4.0,** [one rule for wrong clocks](../calendar.md#one-rule-for-wrong-clocks) has replaced the handling of leaps that is described here.

# Clocks that are set back make a replayed or moved job oversleep

**Found by** the tester of the [clocks' fixes](mended-clocks-pay-early.md) (a model). The clocks were an hour ahead for 20 s, and were set right. A job whose worker then restarted slept for an hour, and one that was moved for 10 minutes.

**Cause.** A repeat was given its wait from the due time in its payment, and a Start from the one that the zone had stored. Both are in the calendar of that time.

**Fix, for the replay.** The wait after a job's last step comes from the job's present due time. `LeapsTest.aReplayAfterClocksAreSetBackWaitsOnlyForItsStep` shows it.

**Open, for the move.** A job that starts from a state that was stored while the clocks were ahead replays nothing, and sleeps by the zone's stale due time, for 10 minutes at most. It is then paid all that is overdue. No fix was tried. `ScheduleTest.aJobThatMovesJustAfterTheClocksAreSetBackPaysOnTime` shows it, and is marked as a known bug.

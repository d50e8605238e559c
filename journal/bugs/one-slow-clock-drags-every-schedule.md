# one-slow-clock-drags-every-schedule

**Found by** two seeds of the simulator. No release had either bug. Both made every job of a shard late for good. Neither paid a step early.

## One clock that is just over a second behind

**How it showed.** One wall clock was 1,005 ms behind for 12 s, and the shard's schedules lost 8 s. In the test, a job with a delay of 1 s paid 29 steps in 100 s.

**Cause.** The shard took the time from the *lowest* clock of the earliest majority that agreed. The slow clock agreed with the next one that was read, and so set the time. The third was read a little later, seemed to be out, and was pulled back by a second. The wall clocks then seemed to have jumped forward, and a jump is not counted as time. This repeated in later rounds.

**Fix.** The time is the latest that a majority has reached, which for three clocks is the median. The calendar already paid by that rule.

**Test.** Three cases of `ScheduleTest.oneClockThatIsJustOverASecondOutMovesNoSchedule` failed before the fix.

## A leader that freezes while it learns two clocks

**How it showed.** Two machines rebooted with wrong wall clocks. The new leader was frozen for 5 s just before its cold start's check ended. The schedules lost those 5 s.

**Cause.** Such a machine gets its origin from another's clock, less the length of the round, so that it is never ahead. The round had lasted as long as the freeze. The two machines were then a majority, and pulled the right one back.

**Fix.** Only a round of at most a second gives such an origin.

**Test.** `ScheduleTest.aLeaderThatFreezesWhileItLearnsTwoRebootedClocksLosesNoTime` failed before the fix.

# one-slow-clock-drags-every-schedule

**Found by** two seeds of the simulator, on code whose rule for clocks was that of 0.4.0. Both made every job of a shard late for good.

**One clock that is just over a second behind.** The shard took the time from the lowest clock of the earliest majority that agreed. The third clock then seemed to be out, and was pulled back by a second, again and again. A job with a delay of 1 s paid 29 steps in 100 s. The time is now the latest that a majority has reached.

**A leader that freezes while it learns two rebooted clocks.** Such a clock gets its origin from another, less the length of the round, and the round had lasted as long as the freeze. Clocks are now compared only in a round of at most a second.

**Tests.** `ScheduleTest.oneClockThatIsJustOverASecondOutMovesNoSchedule` and `WrongClocksTest.aLeaderThatFreezesWhileItLearnsRebootedClocksLosesNoTime`.

**Cost.** A shard whose replicas never answer within a second learns no new clock.

**The tester of the fix.** No tester has tried it yet.
